# A Python client hung after a fork

## Found by

An independent test of the gateway and the Python package, by a model.

## Symptom

If the parent had a client, a child's new client ignored its timeout, and could crash the parent.

## Cause

The child inherits gRPC's process-wide state without its threads.

## Fix

Such a child gets `ClosedError` with the remedy, and its `close` leaves the parent's connections alone. The package cannot reset gRPC's state.

## Test

`test_forked_child_of_a_client_gets_an_error`

## Cost

A process must fork before its first client or [after closing its last](python-rejects-fork-after-close.md), or spawn.
