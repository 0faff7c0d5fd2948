# A lost move counted as a handover, and a write was lost

## Found by

An independent test of the controller's recovery, by a model.

## Symptom

Two controller members lost their disks, and the third had only the plan of a completed move. The member that had left and a stale replica sealed, and `get` returned an old value.

## Cause

The new owner was the record's learner, so it was no outsider. It had served before its activation, so the leaving member had entries of the new epoch too, and all three former members agreed.

## Fix

A record with a learner stays unverified if any participant has entries of an epoch that it lacks. The rule only withholds proposals.

## Test

`TestLearnerWithEntriesOfALostEpochKeepsTheRecordUnverified`.

## Cost

After such a loss, a partition that lacks only a handover during a transfer stays unverified too.

## What failed

The first fix looked only at the learner's entries. A second test lost the write again, once that node was emptied or declared lost.
