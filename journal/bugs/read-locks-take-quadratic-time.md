# The Go client's read locks on one key take quadratic time

## Found by

An independent test of ordinary use, by a model.

## Symptom

The client stalls at about 20,000 of them.
Trigger: One client holds that many on one key, without a session.

## Cause

Each renewal's answer makes `leaseIndex.observeState` visit every handle of its key.

## Fix

**Open.** Proposed: Keep shared handles in a map by key and token.

## Test

`TestRenewalOfAReadLockVisitsNoOtherReader` is an expected failure.
