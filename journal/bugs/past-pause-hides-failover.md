# A past pause makes the Go client miss a failover

## Found by

An independent test of clients' histories, by a model.

## Symptom

Each silent node costs up to 8 s, and a `SingleConnection` client stays for 18 s on an endpoint that reaches no owner. That can break promise 5.
Trigger: Nodes have paused for seconds, at any earlier time, while a light client waited for them.

## Cause

Three values from a ping never expire: the windows of the classes that the client does not use, `requestDelay`, and the sample of the round trip. `Pool.Monitor`, `seekEndpoint` and the ping's timeout use them.

## Fix

**Open.** Proposed: Give each a lifetime. With one for the first two, the longest waits fell from over 15 s to 2.7 and 3.5 s.

## Test

`TestPastPauseDoesNotDelayTheDetectionOfAFailover`, `TestPastPauseDoesNotKeepAnEndpointThatReachesNoOwner`, `TestLateAnswerToAPingDoesNotDelayTheDetectionOfAFailover` are expected failures.
