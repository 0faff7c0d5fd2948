# A failover in a burst stalls the new owner for up to 50 s

## Found by

An independent test with a recorded history, by a model.

## Symptom

After a pause of the owner during 200,000 creates, the partition was unusable for 53 s, and other holders lost their leases.

## Cause

Each retry and `RESOLVE` scanned all outcomes above its `seen_version`, and added one. So n retries took n²/2 steps.

## Fix

Searches count the outcomes that they visit. Once that has cost as much as indexing the searched range would, they index it. Writes without
retries still index nothing.

## Test

`TestRetriesOfABurstTakeLinearTime` and `TestSearchFindsExactlyTheStoredOutcomes`.

## Cost

After many retries, about 32 bytes for each outcome until its eviction.
