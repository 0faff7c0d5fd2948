# A retry under a renamed certificate missed its outcome

## Found by

A model that compared the rules for client authors with the Go client's code. One rule said to reload certificates, and another that request IDs belong to the certificate's name.

## Symptom

A put with `IfAbsent` applied, and returned `ErrConditionFailed`, in 3 of 3 runs. Its response was lost with its connection, and the client's certificate had been replaced by one with
another name. A write without a condition would have applied twice. The manual told operators to keep the name, but nothing enforced it.

## Cause

The next connection presented the new certificate, so the owner looked for the outcome among those of the new name.

## Fix

A `Client` presents only certificates with the name of its first. It goes on with the previous one otherwise, as it does for malformed files.

| Option | Why not |
|---|---|
| Reject the files in `LoadTLS` | It does not cover a program's own `GetClientCertificate`. |
| Fail the handshake | The client would lose its leases at its next dial, instead of at the old certificate's expiry. |
| End the writes in doubt as unknown | They could not be resolved, so a late attempt could overwrite the client's next write. |

## Test

`TestRetryAfterACertificateWithAnotherNameAppliesOnce`

## Cost

A new name needs a new `Client`. Until then the old certificate stays in use. Each client logs a warning, Go at its next handshake (`TestCertificateWithAnotherNameIsReportedOnce`).

## What stays open

The calls fail once the old certificate has expired (`TestCertificateWithAnotherNameReplacesAnExpiredOne`). Taking the new name at that time was considered, and not built:
a write in doubt can then never be resolved, and a node may still hold an attempt of it, which would overwrite the client's next write.
A fix must resolve every such write under the old name, with new writes stopped, before it changes all connections together.
