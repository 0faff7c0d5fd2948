# One budget for stored outcomes

This follows [the verdict on paper](disk-space-and-copies.md#stored-outcomes) that such a budget only moves thresholds. That verdict holds for two of the three symptoms:
with finite memory, some write is rejected or some outcome is dropped. What changed is who causes it, and when. The evidence is unit tests; nothing was timed.

## Before

| Rule | Consequence |
|---|---|
| 64 MiB for the results of request IDs, whatever the node's size | A node with 38 GB of quota dropped results beyond 2.4 MB a second. |
| 64 MiB of keyed outcomes outside the quota, whatever their size | 64 transactions that read 1 MiB took it all. Deletes with keys then made no room. |
| No bound on a lease's [key set](renewals-at-the-quota.md) | One fast holder grew beyond the reserve. |

## The budget

The 128 MiB are now divided by size, and not by the kind of ID (`node/outcome_budget.go`). Results of both kinds share one half, so they cannot displace the outcomes of deletes.
Results of request IDs may also take an eighth of the unused quota, which is 88 MB a second on a node that has used half of 38 GB. The worst case on a full node rose from 128 to 144 MiB.

| Option for results beyond the budget | Verdict, on paper |
|---|---|
| Reject the transaction, so that no retry is ever unknown early | No. A nearly full node would limit all such transactions to 2.4 MB a second, to spare the rare retry. |
| Count them toward the quota, and let them take half of it | No. A replica of three busy partitions with different owners would exceed its quota, and reject everybody's acquisitions. |
| **An eighth of the unused quota, then drop the largest** | Chosen. A replica stays within its quota with up to eight such owners, or with an eighth of an owner's memory. |
| Outcomes never count toward the quota, and have a quarter of it beside it | No. Each permit stores one, so a node with 2 GB would sustain 7,400 such writes a second instead of 24,000. |

A partition still keeps at most 32 MiB of results, because its snapshots carry them.

## Renewals above a quota

An earlier entry saw two choices: forget keys, or reject renewals and end live leases. There is a third. Once the reserve is nearly used up, the owner rejects only a renewal
that would add a key and comes within an eighth of the TTL after the last one. A lease then adds at most 8 keys for each TTL, and a holder at the usual four never notices.
The 300,000 renewals of the test had added over 1 MiB, and now add about half of that.

## What remains

These are [documented limits](../docs/reference/limits.md#quotas), and no longer have expected failures.

- Over about 600,000 keyed deletes in 11 minutes count toward the quota again.
- Results beyond the budget are dropped early. Acknowledgements from clients would free most of them at once, but need an index by client.
- The key sets of very many leases can together exceed the reserve, by about 3 KB for each lease. This one has the expected failure `TestKeyedRenewalsOfManyLeasesStayWithinTheReserve`.
  Three remedies were considered, and none built. Rejecting the renewals ends live leases. Forgetting keys lets an old value overwrite a new one.
  Charging each lease 3 KB in advance would multiply the memory of the usual lease, which has no keys.

## The reserve during an upgrade

The log cannot carry the reserve below cluster version 4, and an owner of 0.3.0 states it in no message. So replicas estimate it as in 0.3.0, but only at that version. That code went when [version 3 stopped serving](oldest-supported-release.md).
Giving a new owner no reserve would have been shorter, but would reject every renewal that enlarges its value after each restart of a rolling upgrade.
