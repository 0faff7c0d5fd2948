# A lease's context ended after the next holder's grant

## Found by

An independent test of repeated and late writes, by a model.

## Symptom

A holder that was cut off, and started a `Batch` of 1,000 values of 500 KB just before its deadline, saw `Context().Done()` close
up to 0.7 s after another client had the lease.

## Cause

The session's timers, and so the deadline, ran under the client's mutex, which the batch held while it was encoded. `Err` and the
notification of a suspend waited for that mutex too, and one busy client delayed that notification for all others. The runtime
timer was also set from the time at which the mutex had been taken.

## Fix

Each handle has an atomic copy of its deadline and a runtime timer of its own. That timer, `Err`, `Deadline` and the notification
of a suspend never wait for the client's mutex.

## Test

`TestLeaseContextEndsWhileTheClientIsBusy`, `TestSuspendEndsTheLeasesOfBusyClients`

## Cost

One runtime timer for each handle, which each renewal resets.
