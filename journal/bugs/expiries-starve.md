# Behind a flow of other expiries, abandoned leases never expire

## Found by

An independent test of the store, by a model.

## Symptom

Beside 20,000 short leases a second, most of 40 abandoned locks were still held after 30 s, and expired records accumulated without a bound.

## Cause

An owner appended 16 KiB of expiries for each round trip, whatever the backlog. Each scan for due records started at the lowest slots, which
new records reuse.

## Fix

The scan continues where it stopped. While every entry is full, their size doubles each 250 ms, up to 1 MiB for the node.

After a restart, all records of idempotency keys share one deadline. In a store alone, with 2 ms added for each commit, a million of them delayed a lease's expiry by 1.7 s.

## Test

`TestSteadyExpiriesStarveNoLeaseAndBuildNoBacklog`.

## Cost

A mass expiry that lasts over 250 ms delays other writes more, and ends sooner.

## Outcome

The doubling is gone, since it delayed renewals by 400 ms in a [large expiry](../mass-expiry.md#two-million-leases). During a backlog, each inserted record adds one expiry to the next entry.
