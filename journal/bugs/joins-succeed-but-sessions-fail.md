# The Go client stays on UDP if only its joins succeed

## Found by

An independent test of tickets, by a model.

## Symptom

Calls fail at their timeout.
Trigger: A UDP proxy or NAT changes the source port after each response.

## Cause

Each accept counts as a sign that UDP works, and each reset starts a new join. No silence ever starts a probe.

## Fix

After three consecutive sessions that were reset before any response, the path uses TCP, and sends no join for a minute. A node that restarts causes at most one such session.
While the fault lasts, each minute's new session costs the attempts of its first packet.

## Test

`TestClientUsesTCPIfOnlyItsJoinsSucceed`.
