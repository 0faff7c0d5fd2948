# Renewals during a mass expiry

## Problem

`go run ./bench/features expiry` gives 150,000 leases one deadline while another client renews 20,000 times a second. The leases
were free in 0.42 s, but renewals waited over 200 ms. An owner appended every due expiry in one turn, up to 256 entries for each
partition, and each renewal then queued behind all of them in the log, on every copy.

## Options

Two runs each, on 32 cores that other programs kept at a load of 18 to 27, so the differences among the last three are uncertain.

| Expiry entries in flight for a partition | Last lease free after | Renewal p99 in that second |
|---|---|---|
| All, of 16 KiB | 414, 420 ms | 221, 209 ms |
| One of 16 KiB | 455, 453 ms | 38, 41 ms |
| One of 8 KiB | 607, 767 ms | 30, 42 ms |
| One of 4 KiB | 918, 887 ms | 25, 25 ms |

## One entry in flight

The first choice was one entry of 8 KiB, between the two goals of 1 s and 20 ms. The next entry is built when the previous one has been applied, so the
pace follows the disks and the replicas without a timer. An acquisition never waits for this queue: it expires a due lease itself.

In a profile of a node, applying the expiries took five times as long as choosing them, and 40% of that went to the search in the
ordered index. Every partition of a node had its entry in flight at the same time, so the delay grew with the copies on a node.

## One size for the node

An entry's size is now the node's budget divided by the number of its partitions with an entry in flight, and at least
512 bytes. On 24 otherwise idle cores:

| Size | Last lease free after | Renewal p99 in that second |
|---|---|---|
| 8 KiB for each partition | 499, 553 ms | 31, 25 ms |
| 12 KiB for the node (under `perf`) | 833, 809, 787 ms | 10.3, 10.6, 7.7 ms |
| **16 KiB for the node** | 734, 700, 609, 595, 656 ms | 12.0, 9.5, 10.7, 11.4, 12.6 ms |

A limit on the number of entries was rejected without a trial: partitions that cannot commit would hold it, and stop the
expiries of the others. The removal from the ordered index is unchanged. The size [grows with a lasting backlog](bugs/expiries-starve.md).

## Two million leases

Doubling the size during a backlog undid all this for a large expiry: after 1.5 s, the entries had 1 MiB. `go run ./bench/features mass-expiry` shows it.
The doubling existed so that a steady flow of short leases cannot outrun the entries. Each inserted record now pays for one further expiry, which gives that directly, at any rate.
The size grows only with a commit's duration beyond 10 ms, for distant replicas, and the entries count as [background work](catch-up-credits.md).

Removing a record searched both ordered indexes by key. It now finds its leaf that way, and scans the leaf for its slot. `BenchmarkExpire150000` fell from 860 to 942 ms to 686 to 764 ms.

Three nodes and the client shared 13 cores, with 20,000 renewals a second.

| | All free after | Renewal p99 meanwhile | In the worst second |
|---|---|---|---|
| Short entries alone (one run) | 9.6 s | 21 ms | 25 ms |
| With the faster removal (one run) | 8.3 s | 17 ms | 22 ms |
| **This design, three runs** | 8.8, 8.9, 10.0 s | 16, 26, 27 ms | 18, 48, 62 ms |
| 0.3.0, three runs in turn with those | 5.3, 5.3, 5.4 s | 392, 428, 444 ms | 433, 482, 486 ms |
| This design on 16 cores of an idle machine, three runs | 8.5 to 9.5 s | 16.2 to 17.7 ms | 17.7 to 20.2 ms |

The first rows' machine was busy on its other cores. The price is an expiry that takes 1.7 times as long. An acquisition still does not wait for it.

A replica applies its entries at each tick, so we expected its batches to dominate the remaining delay. [Applying large entries at once](mass-expiry/eager-apply.patch) gave
15.1 to 16.2 ms on the idle machine, in turn with the last row. That 4% was not worth another rule.
