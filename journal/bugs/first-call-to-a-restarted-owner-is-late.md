# A Go client's first call to a restarted owner waits up to 20 ms longer

## Found by

A review of changed test limits, by a model.

## Symptom

After an idle owner had closed its connection, the next read took 11.6 ms, for a limit of 4 ms.

## Cause

Since `6152d03`, such a call waits for its owner's poll. That starts at a random time within 10 ms, because many clients see the same failure at once.
The same commit raised the test's limits from 4 ms and two requests to 22 ms and four.

## Fix

**Open.** No attempt is recorded.

## Test

`TestRestartOfIdleOwnerCostsOneQueryAndOneDial` has the earlier limits, and is an expected failure. `TestRestartedIdleOwnerIsDialedOnlyIfItStillOwns` enforces the 22 ms.

## Outcome

[Pings and staggered dials](../pings-and-route-subscriptions.md) removed the random delay of the first query. The 10 ms in which another node may report a handover stay, because they save a dial. The call takes 13 ms. The expected failure was deleted, and [a review](../relaxed-tests.md#pings-and-push-streams) restored it.
