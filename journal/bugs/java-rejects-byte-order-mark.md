# The Java client rejects certificates with a byte order mark

## Found by

An independent test of ordinary use, by a model.

## Symptom

`build` throws "holds no valid identity".
Trigger: `ca.crt` or `tls.crt` starts with that mark.

## Cause

`Credentials.parseCertificates` passes the mark to `CertificateFactory`.

## Fix

`parseCertificates` removes every mark, since files that were concatenated have one each.

## Test

`TransportTest.certificatesMayStartWithAByteOrderMark`
