# A partition without a quorum filled its owner's window

## Found by

An independent test of the clients, by a model.

## Symptom

A Go client read a partition without a quorum 500 times a second. Its writes to a healthy partition of the same, idle owner failed after 15 s.

## Cause

The [backlog's window](backlog-of-an-outage-ends-leases.md) is for a whole owner. Unanswered reads filled it, and the held calls leave oldest first.

## Fix

While a window applies and the owner asks for no pause, the calls of a partition that has owed an outcome for 1 s wait for a probe instead. Renewals never do.

## Test

`TestPartitionsWithoutAQuorumDelayNoCallToAnotherOfTheirOwner`

## Cost

Such calls take one more round trip, and are not shed while they wait. A healthy call can still wait 250 ms for each partition that has only just stalled.

## What failed

Requiring an overdue attempt let the calls back into the window whenever the probe timed out.
