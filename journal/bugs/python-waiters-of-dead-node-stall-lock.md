# A dead node's Python waiters stalled a lock

## Found by

An independent test of the gateway and the Python package, by a model.

## Symptom

After the node of ten waiters was killed, a released lock stayed unused for 20 s.

## Cause

Each retry queued behind the tickets of the dead calls, and each of those held its grant for 4 s.

## Fix

Each attempt names its waiter, and withdraws its predecessors. The name is the ticket's idempotency key, by which any node finds it.

## Test

`test_lock_withdraws_the_waiter_of_a_failed_attempt` and `test_lock_that_times_out_leaves_no_waiter`.

## Cost

Each wait stores an outcome, and a withdrawal takes two round trips.

## What failed

One idempotency key for all attempts was rejected without a trial. Such a waiter is never withdrawn, so each timeout and each killed process would stall the lock instead.
