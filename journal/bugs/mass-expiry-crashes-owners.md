# A mass expiry crashed each owner in turn if a client watched

## Found by

An independent test, by a model.

## Symptom

A session with 12,800 keys of 1,000 bytes ended while another client inserted keys. The owner exited with `response of 7318045 bytes to call 5 exceeds the frame limit`.
The watch moved to the next owner, which exited too.

## Cause

During a backlog, an entry took one further expiry for each inserted record, whatever its size. Those expiries share a version, which a watch's page never divides, and the node panicked at the oversized response.

## Fix

An entry of expiries ends at 1 MiB. An oversized response fails only its call, and a watch of such a version from 0.4.0 gets `HISTORY_LOST`. See [the bounds](../size-bounds.md).

## Test

`TestEntriesAndResponsesStayBoundedAtTheLimits`, `TestWatchGetsEveryExpiryOfLongKeysBesideInsertions`, `TestWatchOfAVersionThatNoPageHoldsLosesItsHistory`
