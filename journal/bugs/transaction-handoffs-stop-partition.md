# A transaction that released locks with waiting readers stopped its partition

## Found by

An independent test, by a model.

## Symptom

One transaction released 70 locks. Behind each waited a reader without a value, and one with 1 MB. Its entry had 70 MB, and the partition accepted no write for two minutes.

## Cause

The transaction's limit counted only the first waiter of each key. The handoff admitted further readers up to 256 KiB and one value, for each of up to 128 keys.

## Fix

The 256 KiB apply to all handoffs of a request. Each key still gets its first grant, whose renewal resumes the handoff.

## Test

`TestEntriesAndResponsesStayBoundedAtTheLimits`
