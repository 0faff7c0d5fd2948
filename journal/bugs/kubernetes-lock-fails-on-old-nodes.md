# The Kubernetes lock elected no leader on nodes of 0.2.0

## Found by

An independent test of the clients, by a model.

## Symptom

Every write that starts a term failed with "Request has field number 40".

## Cause

Those nodes reject unknown fields, and `starts_term` is new.

## Fix

After that rejection the lock repeats the write without the field.

## Test

`TestTermStartsOnANodeThatRejectsStartsTerm`

## Cost

One more round trip for each term on such nodes. They do not apply the lease delay of a restore to elections.
