# Java's `clusterId("0")` accepts any cluster

## Found by

A review of the project's own records, by a model.

## Symptom

The client is not pinned.
Trigger: The configured ID is 0, which no cluster has.

## Cause

The client uses 0 for an ID that it has yet to learn.

## Fix

The builder rejects 0, as the Python client does.

## Test

`InputTest.invalidArgumentsThrowAtOnce`
