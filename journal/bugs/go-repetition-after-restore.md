# A command's repetition applied again after a restore

## Found by

An independent test of the clients, by a model.

## Symptom

A put applied, another replaced it, and the cluster was restored. `put --idempotency-key K --cluster-id OLD` then brought the old
value back.

## Cause

A backup has no idempotency keys, and the Go client followed the successor before its first attempt.

## Fix

A client that starts with a predecessor's ID ends every keyed write of its first 10 minutes as unknown. One that was running does
so for the keys of its own unknown writes. A new process without the old ID needs
[the keys in the backup](anonymous-repetition-after-restore.md).

## Test

`TestKeyedWriteForAnUnreachedPredecessorIsUnknown`, `TestUnknownKeyedWriteIsNotRepeatedInTheSuccessor`

## Cost

After a restore, commands with an idempotency key need the new cluster's ID, or none. A client remembers up to 65,536 hashes of
keys.
