# Another connection's close rejected a write

## Found by

An independent test, by a model, which saw it once. The cause is from the code: 8,000 further puts did not repeat it.

## Symptom

A `PUT` with `Connection: close` got status 503, "the caller has cancelled the call", while its caller waited.

## Cause

An event of a closed socket can reach the next one with its descriptor. A hang-up then marked the new connection for good.

## Fix

`HasHungUp` confirms the event with the socket's state.

## Test

`TestHangUpEventOfAnEarlierSocketIsIgnored`

## Cost

None.

## What failed

Nothing. A client that shuts down its sending direction after the request still counts as gone. In 0.2.0 its writes got 503 or 504.
