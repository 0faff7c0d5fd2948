# The roofline of a request

## Problem

[The earlier limits](busy-node.md) were those of a TCP echo. The datagram path had only an estimate from a profile, 4.1 µs for each operation,
and the wide profile had none. So nobody knew whether a node's 23 to 89 µs were the kernel's or ours.

## The primitives

`go run ./bench/roofline -primitives` times each step on one core, with the other side on a second core, 10,000 client sockets and the loopback
interface. The figures are CPU time in µs on an AMD EPYC guest. The guest was busy with other programs, as it is in a benchmark with 32 busy cores.

| Step | µs |
|---|---|
| Datagram out, 300 bytes: a system call each; 32 in a call | 7.35; 6.30 |
| Datagram out, 1,400 bytes: alone; each of 4 with GSO and GRO | 6.73; 1.42 |
| Datagram in, 32 in a call | 0.44 |
| Datagram out of a client's own socket | 5.79 |
| AES-GCM of 300 bytes: one key; a stored key for each client; a new key | 0.17; 0.40; 0.97 |
| Cache miss with 4 KiB pages: one at a time; 16 at once | 0.37; 0.02 |
| The same with huge pages | 0.20; 0.01 |
| Peer message of 1,200 bytes over TLS and TCP, one each way | 10.9 |
| Wake-up of a thread on the same core | 3.3 |
| Sleep of 500 µs | 15.7 |
| Durable append of 16 KiB | 67 |

**A send costs the same whatever its size, and whether or not it shares a system call.** On loopback about half of it is the delivery to the
receiver's socket, which a real network would charge to the other machine. It would add a driver's work instead, which we did not measure.

## The limits

These are calculated from the table, with all of the store's own logic free.

| Part | Primitives | µs |
|---|---|---|
| A client's exchange | A datagram each way, and AES-GCM twice | 7.5 |
| A lookup or an update | About 10 cache lines, loaded ahead | 0.2 |
| A round with P peers | P peer messages, an append, two wake-ups and a sleep | 89 + 10.9 P |

A renewal is an exchange and three updates, 8.1 µs. A read is a lookup and 1/B of an exchange, where B reads share a packet.
A scheduler has 0.64 reads a millisecond for each of 12 nodes at a million operations a second, and four times as many for each of 3.

| Profile | Round | Its share of a node | B | µs/op | Limit on 12 cores, ops/s |
|---|---|---|---|---|---|
| Wide, 8 peers | 250 µs | 70% | 1 | 7.8 | 460,000 |
| | 2 ms | 9% | 1 | 7.8 | 1.4 million |
| | 2 ms | 9% | 4 | 3.5 | 3.1 million |
| `fleet`, 2 peers | 250 µs | 11% | 8 | 2.7 | 3.9 million |

The first row is 0.3.0's design, and explains why its nodes were always busy. The table assumes an even load and no idle time. The owner of the hottest key
has about 1.6 times the mean number of requests, and a p99 needs some idle time, so two thirds of these limits is the most that a store could show.

It also ranks the options. Packets and rounds matter. System calls, encryption and cache misses hardly do.
[wide-cluster.md](wide-cluster.md) has what was built, and what still separates it from these limits.
