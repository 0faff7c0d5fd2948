# After an accepted loss, a namespace kept its compacted history

## Found by

An independent test, by a model.

## Symptom

A namespace with `--retain-revisions` reached its quota after 795 puts, and rejected every later one.

## Cause

The jump raised the compact revision, but started no sweep. The next automatic compaction needed more revisions than the quota had room for.

## Fix

An owner sweeps each namespace whose head precedes the last jump. The first write of such a head also sets the sweep's timer, so a later owner continues.
Starting the sweep only at a write was not enough: at its quota, a namespace accepts neither a put nor, at the jump's revision, a compaction.

## Test

`TestAcceptedLossFreesTheCompactedHistoryWithoutAWrite`.
