# `Resolve` misdescribed a `DeletePrefix` and a renewal

## Found by

An independent test of the clients, by a model.

## Symptom

The error of a `DeletePrefix` that had removed 1,000 keys resolved to `ErrNeverApplied`. An applied renewal resolved with token 0
and TTL 0, which means that the lease has ended.

## Cause

The first error held the `WriteID` of one delete. A renewal's stored outcome has no token, which a retry supplies and a RESOLVE
does not.

## Fix

A removal of many keys has a zero `WriteID`, which resolves to `ErrUnknown`. `WriteID.Token` keeps the token, and `Resolve` reads
the lease's TTL.

## Test

`TestUnknownDeletePrefixNamesNoWrite`, `TestZeroWriteIDResolvesToUnknown`, `TestResolvedRenewalDescribesItsLease`

## Cost

One more read in the `Resolve` of a write with a token.
