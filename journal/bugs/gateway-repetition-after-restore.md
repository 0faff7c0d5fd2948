# A caller's repetition applied again after a restore

## Found by

An independent test of the clients, by a model.

## Symptom

An HTTP write applied, another replaced it, and the cluster was restored. The caller repeated the first under its idempotency key and
the old cluster's ID, and the old value returned.

## Cause

A backup has no idempotency keys, and a successor ran every call that named its predecessor.

## Fix

For 10 minutes from the first call that names a predecessor, a node answers such a keyed write as unknown, unless it has a seen version.
A Python client reuses the seen version of a call that has ended as unknown.

A caller that sends neither the old ID nor a seen version cannot be told from one with a new write.

## Test

`TestKeyedWriteForAPredecessorIsUnknown` and `test_repetition_keeps_the_seen_version_of_an_unknown_call`.

## Cost

After a restore, a new keyed write that still names the old cluster is unknown too.
