# `Resolve` under another TLS identity denied an applied write

## Found by

An independent test of the Go client, by a model.

## Symptom

An administrator resolved a worker's `WriteID`, and got `ErrNeverApplied` for a write that had applied.

## Cause

Request IDs belong to the certificate's name. The owner searched the resolver's outcomes, and the `WriteID` did not name the
writer.

## Fix

`WriteID.Identity` holds the name that the writer has presented. Under any other name, the absence of an outcome is `ErrUnknown`.
The other name is not given the outcome, because no tenant may read or block another's writes.

## Test

`TestResolveUnderAnotherIdentityIsUnknown`

## Cost

With TLS, a `WriteID` that is stored without `Identity` resolves to `ErrUnknown` instead of `ErrNeverApplied`.
