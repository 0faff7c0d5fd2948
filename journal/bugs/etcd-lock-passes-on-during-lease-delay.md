# After an accepted loss, an etcd lock passed to its waiter during the lease delay

## Found by

An independent test, by a model.

## Symptom

The surviving copy lacked one keep-alive. The holder's key was deleted 14 s before its acknowledged deadline, and the waiter's key was then first in the queue.

## Cause

An etcd lock changes hands by a deletion and a read. The delay held back only writes and keep-alives.

## Fix

No lease of a namespace expires during a lease delay, after a restore too. The overdue ones expire with its end.
Restarting their TTLs in the loss's entry was rejected: a suspended delay has no bound, and the entry would grow with the leases.

## Test

`TestNoKeyChangesHandsDuringTheLeaseDelay`.

## Cost

Keys with an etcd lease stay visible for the whole delay.
