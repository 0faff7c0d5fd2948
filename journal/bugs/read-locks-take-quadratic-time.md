# A client's read locks on one key take quadratic time

## Found by

An independent test of ordinary use, by a model.

## Symptom

The client stalls at about 20,000 of them.
Trigger: One client holds that many on one key, without a session.

## Cause

Each renewal's answer makes `leaseIndex.observeState` visit every handle of its key.

## Fix

The index keeps the shared handles of a key in a map by token. The state of a key says nothing about them, so an answer visits only the exclusive ones.
Only the absence of the key visits them all, and then ends them.
Python and Java scanned a key's handles at each acquisition, read or release. They now group them in the same way.

## Test

`TestRenewalOfAReadLockVisitsNoOtherReader`, `test_read_locks_of_one_key_take_linear_time` and `LeaseTest.manyReadLocksOfOneKeyEndInLinearTime`
