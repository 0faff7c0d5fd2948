# A past pause makes the Go client miss a failover

## Found by

An independent test of clients' histories, by a model.

## Symptom

Each silent node costs up to 8 s, and a `SingleConnection` client stays for 18 s on an endpoint that reaches no owner. That can break promise 5.
Trigger: Nodes have paused for seconds, at any earlier time, while a light client waited for them.

## Cause

Three values from a ping never expired: the windows of the classes that the client does not use, `requestDelay`, and the sample of the round trip. `Pool.Monitor`, `seekEndpoint` and the ping's timeout used them.

## Fix

Each has a lifetime. An unused window or pause lasts for 10 s, and a reported delay for 10 s plus twice its length. Round trips above 200 ms are forgotten after a minute without a sample, unless the path has never been faster.

## Test

`TestPastPauseDoesNotDelayTheDetectionOfAFailover`, `TestPastPauseDoesNotKeepAnEndpointThatReachesNoOwner`, `TestLateAnswerToAPingDoesNotDelayTheDetectionOfAFailover`
