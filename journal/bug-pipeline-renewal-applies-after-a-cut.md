# `Pipeline` renewals that are sent during a cut apply after it

## Found by

An independent test of the gateway's wait after a silence, by a model.

## Symptom

Eight renewals with a value and a `timeout_ms` of 1000 applied after a cut of 3 s, and overwrote later values. 0.2.0 does so too.

## Cause

The timeout counts from the arrival. A message has no send time and no cancellation, so the node cannot distinguish it from one after an idle period.

## Fix

None: the bug is open. It probably needs a new protocol field. The manual recommends `if_version`.

## Test

`TestPipelineWriteThatExpiresDuringACutDoesNotStart`, an expected failure. It shows the cause in `checkWrite` with a fake clock and connection, not the symptom on a network.

## Cost

None.

## What failed

No fix was tried, for lack of time to test one.
