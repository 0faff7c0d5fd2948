# An interrupted `next` can block all watches and `lock` calls of a Python client

## Found by

An independent test of the Python client, by a model.

## Symptom

A program caught a signal handler's exception from `next(watch)` every 100 to 200 ms. In two runs, the watch stopped without an error after 13 and 18 interruptions.
Without further signals, `next`, a new watch and `lock` of a free key then blocked for the 20 s observed. `get`, `acquire_lease` and a new client worked.
No event was skipped. 0.2.0 was not tested.

## Cause

The exception arises at the entry of `threading.Condition.__exit__` inside grpcio (1.71.0), so the interrupted thread keeps that lock.
grpcio's `channel_spin` thread, which delivers the events of the channel's calls, blocks on it.

## Fix

The bug is open, and no fix was tried. Two untested ideas: receive on a separate thread, or abandon the channel after an interruption.

## Test

`test_interrupted_next_blocks_no_other_watch` is an expected failure. In a subprocess, a trace function raises the exception at that entry, and a new watch blocks.
The new watch receives its event if there is no exception, or if it arises at the entry of `Condition.__enter__`.
