# Who gets a slow disk

## Problem

A partition's [write window](real-process-faults.md#overload-needed-a-bound-in-time) refused every write once it was full. A flood takes each free byte at
once, while a light client backs off, so the light one waited for 15 s. Only a TLS identity with under 64 KiB in flight had extra room, and three holes remained:
connections without TLS or with one shared certificate, one large entry that exceeds even the extra room, and renewals, which shared one account.

## Options

| Option | Verdict |
|---|---|
| A multiple of the window for light connections too | Rejected on paper. A flood from many connections is light on each, and one 1 MiB entry exceeds 8 times the smallest window. |
| A fair queue in front of the log | Rejected on paper. It holds and copies requests that must otherwise be refused at once. |
| Ranks: a write competes only with those of clients that are at most as heavy | Chosen |

A write's rank is the size class of what its identity has in flight, and then that of its connection. It is refused if the uncommitted writes of its
own or a better rank fill the window. A renewal counts only renewals. The heaviest client sees everything, so the total stays near the window. Below half
of the window nothing is ranked, and a write pays one comparison.

## Result

`epochkv verify --scenario overload --short --seed 2`, with disks of 6 MiB/s. Both builds ran at the same time.

| | Light clients' p99 | Their longest wait | Flood's writes/s | Refusal p99 |
|---|---|---|---|---|
| One window | 12.6 s | 15.5 s | 724 | 4.2 ms |
| Ranks | 0.35 s | 0.49 s | 722 | 3.8 ms |

The scenario no longer exempts the overload from the 10 s bound. With ranks on 8 cores at load averages of 25 to 72, the longest waits were 0.49 to 0.80 s;
in one of those runs the flood got only 417 writes/s, and another failed the check of the throughput afterwards (545 against 736).
In the simulator's `unfair-flood`, one window refuses light clients in 12 of 12 seeds, and ranks in none of 200.

## Limits

A light write still waits for the disk, about 200 to 400 ms. Weight is bytes in flight, not rate: under a flood from thousands of
connections with one small write each and no identity of its own, larger writes are refused. Without TLS, a node's HTTP and gRPC callers count as one client.
