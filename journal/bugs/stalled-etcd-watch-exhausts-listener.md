# One etcd watcher that stopped reading grew its listener without a bound

## Found by

An independent test, by a model.

## Symptom

The listener grew by 200 KB for each write of 100 KB to another key, to 1.5 GiB after 7,200 writes.

## Cause

A queued event referred to the owner's whole response, but counted only with its own size. Nothing bounded the queues of all streams together either.

## Fix

An event is copied when it is first queued, and [old queues are dropped](../etcd-watch-memory.md). The same run now ends at 92 MiB after 12,000 writes.

## Test

`TestStalledWatchesKeepBoundedMemoryAndMissNothing`
