# A late attempt of a write with an idempotency key applies again

## Found by

Independent tests of the connectors, of backup and restore, and of late writes, by a model.

## Symptom

A node that resumed after 10 minutes put 70 of 200 keys back to old values, although every write had been acknowledged. A paused relay,
a network cut and the Go client's own retry did the same, and revocations ended the next holder's lease. A Python retry also applied again
in the successor of a restored cluster.

## Cause

Such a write had no `seen_version`. The owner could not tell a new key from one whose outcome had expired, or had not been in the backup.

## Fix

Each attempt carries a `seen_version` from before the call's first attempt, so any outcome of the call has a higher version. Each copy
keeps a *retention floor*: the highest version of a removed outcome, or of a jump. Without an outcome, an attempt below the floor gets
`OUTCOME_EXPIRED`. No clock is involved, and an idle partition accepts an old `seen_version`.

A caller's repetition has a newer `seen_version` than the outcome. So an outcome is written again after 10 minutes, with a new version, and
removed a minute later. A repetition from within the 10 minutes then finds it, or is below the floor.

The floor follows from the entries, so the log has no new effect. Snapshots carry it from cluster version 3 on. A copy from an
older snapshot takes the snapshot's version, which can only turn a success into unknown.

The Go client, and so the commands and the gateway, send the version. HTTP and gRPC callers can, and Python does.
Clients and owners of earlier releases keep the fault: nothing in their requests shows an age.

## Test

`TestAttemptThatOutlivesItsOutcomeAppliesNothing`, and the others in `internal/node/kv/retention_test.go`.
`TestLateAttemptWithoutASeenVersionAppliesOnce` is an expected failure.

## Cost

One more log effect for each key, and a tenth more memory for outcomes. A probe before a write to a partition that the client has not used for 7 s.
Snapshot format 2. A call that is in doubt, has not applied, and reaches no owner for a minute of serving time can end as unknown.

## What failed

Rejected on paper: the eviction point of request IDs as the floor, which leaves a call only 20 s and moves early under load; and a
time in the request, which a frozen or wrong clock defeats.

## Outcome

An owner now treats a `seen_version` of 0 as the oldest version, so `TestLateAttemptWithoutASeenVersionAppliesOnce` passes. Over HTTP and gRPC, [write permits](../write-permits.md) supply the seen version of every write that can overwrite. An acquisition may still omit it: one that is held back for over 11 minutes can take a free key for one TTL.
