# A forked Python child can deadlock

## Found by

An independent test of the native clients, by a model.

## Symptom

Its first call never ends.
Trigger: The parent forks during a client's first call or a TLS handshake.

## Cause

The child inherits a lock that the loop's thread held: that of `functools.cached_property` in Python 3.11, or apparently one of OpenSSL. The test shows the first.

## Fix

`Engine.loop` is a plain property. A fork waits until no other thread is in one of the package's calls of OpenSSL, for at most 5 s. The codec `idna` is imported with the package, since the lock of its import could be inherited as well.

The first proposal, to stop the loop's thread between two callbacks, covers neither `load_tls` nor an asyncio client on a thread of the program. One mutex around OpenSSL could deadlock with a finalizer that calls the client.
The locks of the C library's resolver are not covered, because a fork would then wait for DNS.

## Test

`test_child_that_is_forked_during_a_first_call_can_call` and `test_forked_child_inherits_no_lock_of_a_handshake`.
