# One lost relayed request delayed the resends of all the relay's clients

## Found by

Seed 516 of the simulator's scenario `namespaces`, which loses 10% of the messages.

## Symptom

A call through a relay got no answer within 10 s, without any fault.

## Cause

The first guess was the relay's own timeout of 10 s. The trace showed otherwise: a relay counts its unanswered requests toward `request_delay_ms`, for up to 2 s each.
With steady losses it always reported about 2 s, so each of its clients took 4 s to resend a request. Three losses in a row then exceeded the limit.

## Fix

A relay pings the owner of a request that is 100 ms old, through the same path, and applies the client's rule to the answer. It stops counting a request that the owner no longer has,
but still forwards a late response. Neither side does so while large payloads are on the other connection, which a ping could overtake.

## Test

`TestRelayReportsNoDelayForARequestThatItsOwnerDoesNotHave`. Seed 516 passes.

## Cost

Up to ten pings a second to each owner with an overdue request. A lost large payload still counts for 2 s.

## What failed

Sequence numbers on relayed messages would find each loss exactly. They were rejected on paper: the last message needs a timer anyway, and both sides need new fields.
