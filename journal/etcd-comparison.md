# Giving etcd its best rate

## The problem

`bench/run --store etcd --saturate` found 50,000 to 55,000 operations a second on `batched`. A closed-loop measurement on the same
kind of machine had found 81,000 to 89,000. A ratio against the lower figure would flatter epochkv by half.

## The cause

The saturation search raises an open-loop rate until etcd falls short, and the driver passed every request on at once. etcd
queues without a bound, so its CPU time for each operation rose with the backlog, and then it refused writes with "too many
requests". The search measured that collapse, not the peak.

Single runs of 3 or 4 s with 60,000 leases, three members on four cores each, on a 32-core EPYC guest:

| Set-up | Offered | Answered | Server CPU for each |
|---|---|---|---|
| No bound | 60,000 | 60,000 | 148 µs |
| No bound | 80,000 | 79,100 | 125 µs |
| No bound | 110,000 | 56,400, and 126,000 failures | 180 µs |
| At most 2,048 calls in flight | 110,000 | 82,900 | 108 µs |
| The same, with gRPC stream workers and static windows in the server | 120,000 | 91,700 | 106 µs |
| The same, with at most 8,192 calls in flight | 120,000 | 96,200 | 101 µs |

The last row is now the set-up. A call that waits for the bound still counts that wait as latency, and the bound is never reached
at a rate that etcd serves within 10 ms. Stream workers are there because growing each request's new stack took 7% of etcd's CPU time.

With all 600,000 leases, one run of 8 s answered 88,400 of 110,000 offered. On `fleet`, with 10,100 clients and 100,000 leases, the
larger p99 was 9.8 ms at 14,000 a second and 48 ms at 22,000.

The search also stopped at its first shortfall, so one disturbed run gave a ratio of 39. It now needs two in a row.

## Left as it is

- Renewals are not combined into transactions. That would be batching in the driver, which epochkv's driver does not do either.
- The keys have no etcd lease, and nothing is compacted during a run. Both save etcd work that epochkv does.
