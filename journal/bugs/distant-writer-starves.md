# A distant writer can starve on a contended key

## Found by

A review of the project's own records, by a model.

## Symptom

None of its attempts wins: 0 of 174 in one run.
Trigger: An HTTP or gRPC writer with permits, or a command, races with faster writers of one key.

## Cause

A permit is valid only while its key is unchanged, and another write arrives within each of the writer's round trips.

## Fix

**Open.** None is proposed.

## Test

`TestDistantWriterWithPermitsWinsAContendedKey` is an expected failure. [The journal](../write-order-audit.md) has the runs.
