# Java and Python lack some of the Go client's load control

## Found by

A review of the project's own records, by a model.

## Symptom

When UDP became blocked, Java leases had 2.2 s of 20 s left. Its retries have no budget and no idempotency keys, and Python has no background class.
Trigger: An overload, or a block of UDP, after which Java needs a full handshake with each owner.

## Cause

These mechanisms were built only for Go.

## Fix

**Open.** Proposed: Joined connections in Java.

## Test

None. The journal has the runs of [Java](../java-client.md) and [Python](../python-client.md).
