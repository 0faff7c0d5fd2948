# A lease's context outlasted its own client's release

## Found by

A review of the Go client's lease handles.

## Symptom

After `ReleaseLease`, a `Delete` or a transaction had freed a handle's lease by its token, the handle was valid until the answer
arrived. The next holder could start before that.

## Cause

Only `Lease.Release` ended the handle before its request was sent.

## Fix

The start of any call that can free the lease by its token ends the handle with `ErrLeaseReleased`. The end of that handle's
context does not cancel the call.

## Test

`TestLeaseEndsBeforeAnyCallOfItsClientCanFreeIt`

## Cost

The handle also ends if such a delete then fails its condition. The lease stays until its TTL ends or `Release` is called.
