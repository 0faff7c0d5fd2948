# Two Kubernetes leaders ran after the election's key was deleted

## Found by

An independent test of the clients, by a model.

## Symptom

After `epochkv delete --prefix`, a rival created a new record at once, and led beside the old leader in 10 of 20 elections.

## Cause

`Create` ignored the record that the candidate had just read.

## Fix

A candidate that has seen a record waits for a lease duration from its first read that finds the key absent.

## Test

`TestDeletedRecordIsNotCreatedEarly`

## Cost

After a deletion, nobody leads for a lease duration.

## What failed

A candidate that starts between the deletion and the leader's next renewal has seen no record, and still leads at once, as with
the API server. Waiting before every creation would delay each first election by a lease duration. A fence would outlive the
deletion, but it is never collected, and the cluster rejects it at version 1.
