# etcd keep-alives replaced each other

## Found by

An independent test, by a model.

## Symptom

With 100 leases at one listener, an outage of 1 s ended a keep-alive stream with `no leader` or `too many requests`, just as the namespace served again. Release 0.4.0 has it too.

## Cause

A waiting renewal is replaced by a later one of the same lease. The client identifies a lease by its key, token and ticket, which are equal for all keep-alives of a namespace.

## Fix

No keep-alive is replaced. Comparing the lease's ID would not be enough: a stream needs an answer to each request, and a client may repeat an overdue keep-alive.
The namespace's limit on its calls at a listener bounds those that wait.

## Test

`TestHeldKeepAliveIsNotReplaced`.
