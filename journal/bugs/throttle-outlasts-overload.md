# A renewal throttle outlasted its overload

## Found by

An independent test of the Go client, by a model.

## Symptom

Ten seconds after a CPU overload, `SetValue` on a lease with a TTL of 10 minutes timed out on an idle cluster.

## Cause

After a response with a batch limit of 1, a renewal was held until 3/8 of its TTL had passed. Only a response ends a throttle, and
the client sent nothing.

## Fix

A pause defers renewals for at most 4 s beyond its end. The next one's response then renews or ends the throttle.
The first response of a silent owner also ends the wait for a lost batch's response, which could outlast a short cut by 1.8 s.

## Test

`TestRenewalThrottleEndsWithoutAResponse`, `TestThrottleOpensWhenItsSilentOwnerResponds`

## Cost

During an overload, a client with one lease can renew every 4 s plus the pause.
