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

## Outcome

That cost was worse than we thought: a server kept serving when such a spare certificate expired, and then could not start.
Only a path from the leaf must now be valid, at a start and at a reload alike, and the exported expiry is that of the longest-lived path.
The test above had used a spare certificate. `TestReloadAndStartRejectAnExpiredIntermediateThatIsNeeded` and `TestSpareIntermediateExpiresWithoutEffect` replace it.
