# A distant writer can starve on a contended key

## Found by

A review of the project's own records, by a model.

## Symptom

None of its attempts wins: 0 of 174 in one run.
Trigger: An HTTP or gRPC writer with permits, or a command, races with faster writers of one key.

## Cause

A permit is valid only while its key is unchanged, and another write arrives within each of the writer's round trips.

## Fix

**Open.** Two designs were examined, and neither was built:

- The owner could defer successful writes as it [defers failures](ordered-commands-starve.md). It cannot tell the distant writer's next attempt from a near one's, since both have seen the same version.
  A reservation would need an identity in the permit, and would stop the key for one distant round trip at each attempt.
- It could ignore the writes of other callers. But it cannot tell those from the later write of a caller that has given up, which is what a permit must protect.

## Test

`TestDistantWriterWithPermitsWinsAContendedKey` is an expected failure. [The journal](../write-order-audit.md) has the runs.
