# Renewals of longer keys ended the watch of one key

## Found by

An independent test of the node, by a model.

## Symptom

10 clients watched the absent `{jobs}/1`, while `{jobs}/100` to `{jobs}/199` were renewed. After a failover, 7 to 9 of them got `HISTORY_LOST`.

## Cause

The proof that a watch needs no history of renewals treated every key as a prefix.

## Fix

For a watch of one key, it examines only that key's lease and events.

## Test

`TestRenewalsOfLongerKeysDoNotEndTheWatchOfOneKey`

## Cost

None.

## What failed

Nothing.
