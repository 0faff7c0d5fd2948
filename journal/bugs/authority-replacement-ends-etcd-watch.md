# An authority's replacement can end an etcd watch

## Found by

A review of the project's own records, by a model.

## Symptom

The watch ends with `PermissionDenied`, which etcd's client does not retry.
Trigger: The watch's connection has a certificate of the old authority at the last step. It was seen once.

## Cause

Not traced. A server rejects the calls of such a connection for up to a second before it closes it.

## Fix

**Open.** None is proposed.

## Test

None. [The journal](../promise-record.md) has the run.
