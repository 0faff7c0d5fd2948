# A forked Python child can deadlock

## Found by

An independent test of the native clients, by a model.

## Symptom

Its first call never ends.
Trigger: The parent forks during a client's first call or a TLS handshake.

## Cause

The child inherits a lock that the loop's thread held: that of `functools.cached_property` in Python 3.11, or apparently one of OpenSSL. The test shows the first.

## Fix

**Open.** Proposed: Stop the loop's thread between two callbacks before a fork.

## Test

`test_child_that_is_forked_during_a_first_call_can_call` is an expected failure.
