# A gateway's `Lock` was granted after its session had ended

## Found by

An independent test of the interfaces, by a model.

## Symptom

The call returned a token 20 s after the session's release. The key was free again 0.25 s later at most. Release 0.4.0 has it too.

## Cause

The gateway read the session only before the wait.

## Fix

It reads it again after the grant, and then releases the lease and returns `LEASE_LOST`. That costs each attached `Lock` one read. If the read takes 250 ms, the grant stands.
The call still waits for its turn: ending it sooner needs a watch or a poll for each waiter.

## Test

`TestLockWhoseSessionEndsDuringItsWaitIsNotGranted`.
