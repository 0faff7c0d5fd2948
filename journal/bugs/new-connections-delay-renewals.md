# New connections delayed their first renewals

## Found by

A trace of 10,000 reconnecting clients, which still lost leases after [the faster accepts](paced-accepts-outlast-leases.md).

## Symptom

Busy nodes had accepted every connection 5 s after an outage, but the last renewals took up to 5 s more.

## Cause

A connection got priority only once a renewal had been read from it. The client's first request is a query, whose answer released the renewal.
Each of the two waited about 2 s behind the connections that had priority. Meanwhile the client asked the replicas for a failover, outside its retry budget.

## Fix

A `Hello` with `has_renewals` gives priority from the first read on. After the expected owner's greeting, the client sends its renewals, and its queries are no longer exempt from the budget.

These are all runs of an alternating comparison, with three nodes on one core of a shared machine, their logs in memory, and an outage of 5 s. A lease ends after about 15 s.

| Calls a second | Highest renewal p99 of one second before the fix, s | With it | Failed calls before, thousands | With it |
|---|---|---|---|---|
| 26,000 | 11.5, 10.5 | 10.0, 11.0 | 239, 215 | 59, 125 |
| 26,000 with `--tcp-only` | 12.6, 13.1 | 11.0, 10.0 | 264, 283 | 142, 135 |
| 40,000 | 12.6, 13.6 | 11.0, 11.0 | 494, 458 | 263, 256 |

None of these lost a lease, and `--tcp-only` gained nothing. The other runs at 26,000 did not alternate, and some were traced or profiled.
Three before the fix had 14.7, 15.1 and 13.1 s, and lost 9, 147 and 0 leases. Four with it lost none, and no call waited over 12.2 s.

**Partly open.** The margin is 4 s, and slower nodes use it up. Two full runs of `reconnect-storm-fleet` on 6 cores had no failed call, no lost lease and no wait over 4.4 s
after the outage. Both failed, because the generator lagged by 1.7 and 4.3 s.

## Test

`TestHelloWithRenewalsGivesTheFirstReadPriority`, `TestHelloDeclaresOnlyRenewalsInProgress`, `TestRenewalLeavesOnceARedialedOwnerHasGreeted`,
`TestGreetingOfARedialedOwnerEndsTheFailoverQueries`

## Cost

`Hello` has a further field, which older nodes ignore. A renewal at an owner that greets but never answers now ends as unknown.
Returning holders share their priority with those that stayed connected.

## What failed

The client's part alone left 12.1 s, in one run. With both parts and 16 accepts for each round, one run lost 590 leases.
