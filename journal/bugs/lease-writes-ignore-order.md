# The writes of a `Lease` ignored `OrdersWrites`

## Found by

An independent test, by a model.

## Symptom

A process wrote with `Lease.Put`, `PutFenced` or `SetValue`, timed out and exited. Its kernel retransmitted the request, which replaced the next process's value.

## Cause

The order was a loop around a blocking call, which only `Execute` and `Commit` used.

## Fix

The order is now [a flag on an ordinary call](../conflicting-writes.md), which these methods set, and `Release` and `Transfer` too.

## Test

`TestOrderedWritesOfALeaseDoNotOutliveTheirProcess`
