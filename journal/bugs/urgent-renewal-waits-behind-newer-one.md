# A renewal near its deadline waited for the turn of a newer one

## Found by

`TestFleetNearTheCPULimitKeepsItsHandlesInAnOutage`, by following one lost lease through its client's requests.

## Symptom

12,000 handles on three nodes at over 90% of their capacity lost 76 to 108 leases after a cut of 9 s, in each of six seeds.

## Cause

A node orders its connections' turns by arrival less `queued_ms`, but read that field only from the request that started a connection's queue.
The traced client sent a renewal with a wait of 10 s together with a new one, which arrived first. The connection so ranked behind the whole fleet's backlog, and its turn came after 5.7 s.
Two resends, with waits of 13 and 14 s, joined the same queue and changed nothing. Another turn of the same connection, which an old renewal had started, came after 0.3 s.

## Fix

Each arriving request can lower its connection's rank. No client changes, so Python, Java and older clients gain too. A request that need not queue costs nothing more.

| Leases lost, seeds 1 to 4 | Cut of 9 s | Cut of 11.5 s |
|---|---|---|
| Before | 108; 101; 104; 76 | |
| A handle counts `queued_ms` from the end of its renewal period | 102; 73; 99; 70 | |
| **The lowest rank of a connection's requests** | 0; 0; 0; 0 | 2,422; 4,019; 2,399; 2,171 |
| Both | 0; 0; 0; 0 | 2,442; 4,078; 2,787; 2,717 |
| Both, counting from the call's start if that is earlier | 0; 0; 0; 0 | 2,101; 3,702; 2,315; 2,051 |

A cut of 11.5 s leaves the first leases 3.3 s, and the busiest node needs over 4 s for one renewal of each. The client's part gains under a seventh there, and would be a further rule for three clients, so it [stays out](urgent-renewal-waits-behind-newer-one.patch).

We had blamed the second renewal that each lease needs after a resend, and the window of 1. Both only make the queue long enough for the wrong order to matter.

The simulator's `renewal-overload` fails 1 of 40 seeds with the fix, and 3 without, of which two lose a lease.
One full run of that scenario on real processes, on six cores of a busy machine, lost 91,837 of 112,294 leases. It was invalid, because its generator lagged by 1.1 s, and no build without the fix ran beside it.

## Test

`TestRenewalThatHasWaitedInItsClientAdvancesTheTurnOfItsConnection`, and the test above, which is no longer an expected failure.
