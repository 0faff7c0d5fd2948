# Failures at peak load, in the simulator

## The problem

The simulator's overload scenarios had one cost for every frame, 150 workers, and free connections. None of them lost a lease in a fault, although real clusters do.
A replacement of load control, failure detection and handshakes needs a deterministic test that fails today, for the reasons that real processes fail.

## The costs

| Work | µs | Source |
|---|---|---|
| Full handshake | 2,000 | A new TLS client with 15 reads cost three nodes 8.2 ms, on shared cores. This is a lower bound. |
| Resumed handshake | 1,400 | An assumption. The product has no resumption. |
| TCP packet sent, received | 15, 5 | 15 µs for each `sendto` to a worker; `recvfrom` had a third of its samples |
| UDP packet sent, received | 8, 3.5 | Kernel, AES-GCM and sessions: 6.1 µs for the 1.08 packets of an operation |
| Request | 6 | Routing, decoding, admission, evaluation, and what the profile did not attribute |
| Log entry, on each copy | 8 | Flush, peer messages, apply and disk jobs: 5.9 µs for each operation, of which 23% are writes |
| Byte | 0.002 | An assumption, which matters only for snapshots |

The profile is of `fleet` on 3 x 2 cores at 260,000 ops/s, which took 17.9 µs for each operation.
