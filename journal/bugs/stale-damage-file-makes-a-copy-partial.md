# A stale `log-damaged` file made a rebuilt copy partial again

## Found by

The simulator: `random`, seed 5302750.

## Symptom

A node with a damaged log caught up, and later lost power. The owner's disk was emptied at the same time, which is one lost copy. The partition then needed `accept-loss`.

## Cause

The node removed the file in the background, and only warned when that failed with `EIO`. Its copy became `current` meanwhile. The next start took the file for new damage, and marked every copy as partial.
A power loss before a slow removal had the same effect.

## Fix

The log publishes no durable offset until the file's removal is durable, so no copy is acknowledged as `current` while the file exists. A failed removal stops the node, like a failed write of the log.
That costs one directory sync before the first acknowledgement, only after damage.

The alternative was to name the handled damage in the checkpoint. New damage beside a stale file must then be told from the old, which needs an ID in the file's content or name.
Content needs space on a full disk, and release 0.4.0 would miss another name.

At first the counter of syncs rose before the removal. The scenario `double-restart` takes it for a written marker, and so missed its mutant in 2,000 runs.

## Test

`TestCopyThatWasReportedCurrentAfterDamageStaysWhole` fails each disk operation of the catch-up in turn.
