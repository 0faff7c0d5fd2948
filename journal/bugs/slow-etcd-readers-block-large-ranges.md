# Two slow etcd readers make a namespace's other large ranges fail

## Found by

An independent test of [the memory of etcd calls](concurrent-etcd-reads-exceed-memory-bound.md), by a model.

## Symptom

Two clients read a range of 64 MB over JSON at 1 MB/s. Each other range of 20 MB or more got 429 after 3.3 s, in 2 of 2 runs. Before that fix, the listener aborted a slow reader instead.

## Cause

A response counts with its full size until its last byte, and each 64 KiB counts as progress.

## Fix

Open, and not attempted.

## Test

None.
