# A reload accepted an expired intermediate certificate

## Found by

An independent test of the operator's tools, by a model.

## Symptom

A renewal installed a valid leaf with an expired intermediate. The server dropped its working chain, and no client could connect.

## Cause

Only the leaf's dates were checked.

## Fix

Every certificate in `tls.crt` must be valid now. Otherwise the old files stay in use, and a start fails with the certificate's name.

## Test

`TestReloadRejectsAnExpiredIntermediate`.

## Cost

A `tls.crt` with an expired cross-signed certificate that no peer needs must drop it.
