# A Go handle stayed valid after answers that showed its key as absent

## Found by

An independent test of the clients, by a model.

## Symptom

After a revocation, `Err` was nil until the next renewal, although the same client had got a list without the key, `ErrNotFound`
from a delete, a true `IfAbsent`, a false `IfVersion` with version 0, or a successor's fence.

## Cause

A handle ended only by a version above its token, and an absent key has none.

## Fix

An absence ends the handles that are older than the call, unless the answer can be a replay. A list ends those that its pages
skip. A rejected `PutFenced` reads the lease, because a fence does not verify its token.

## Test

`TestAnswerThatShowsAnAbsenceEndsTheLease`, `TestSuccessorsFenceEndsTheLease`; `TestAnswerThatDoesNotCoverTheLeaseLeavesIt` for
the converse

## Cost

Each list scans the client's handles. A rejected `PutFenced` takes one more read.
