# A failover repeated for ever if one write of a snapshot took over 2 s

## Found by

A review of the snapshot transfer, by a model.

## Symptom

In the simulator, the owner was dead, and one survivor needed a snapshot, each of whose writes took 4 s. The controller began 45 epochs in 100 s, and activated none.

## Cause

The new owner counted only stored chunks as progress. The controller supersedes an epoch after 2 s without progress, and each epoch starts the transfer again.
The final fsync of a snapshot is such a write too.

## Fix

While a partition waits for a transfer, the receiver's replies to repeated chunks count as progress. A receiver stops replying once no write has ended for 5 s.

## Test

`TestFailoverEndsIfEachWriteOfASnapshotExceedsTheChangeTimeout`.

## Cost

If the receiver's disk stalls, the epoch is superseded after 7 s instead of 2 s.

## What failed

With writes of 9 s the failover still repeats. That disk is reported as stalled, so the partition has lost two members.
