# The Go client stays on UDP if only its joins succeed

## Found by

An independent test of tickets, by a model.

## Symptom

Calls fail at their timeout.
Trigger: A UDP proxy or NAT changes the source port after each response.

## Cause

Each accept counts as a sign that UDP works, and each reset starts a new join. No silence ever starts a probe.

## Fix

**Open.** Proposed: Use the connection after two or three sessions without a response.

## Test

`TestClientUsesTCPIfOnlyItsJoinsSucceed` is an expected failure.
