# Recovery from floods and large faults is late

## Found by

The project's own fault scenarios, and the audit.

## Symptom

- Calls fail over 5 s after a read flood, and a flood under a packet limit ends leases ([flood-recovery.md](../flood-recovery.md)).
- The full `rack-loss` waited 16 s on 8 shared cores.
- Ten calls of the [audit](../independent-audit.md) waited over 10 s.
- Faults at [full size](../full-size.md) ended 322 leases.

## Cause

Under the packet limit, each traced loss was one renewal whose answer took 6.3 s at the start of the flood. That fits five doublings of TCP's retransmission timeout,
while the flood's handshakes fill the network. No pause reaches a client before its handshake.

In 1 of 96 simulated runs of `cpu-starvation`, a worker still shed renewals 5.7 s after the fault. Its last response had asked for a pause of 1.8 s,
which [defers renewals](throttle-outlasts-overload.md) for 4 s more. With less, a client with one lease would skip none.

The [backlog of an outage](backlog-of-an-outage-ends-leases.md) may explain the last three symptoms.

## Fix

**Open.** One full `rack-loss` on 12 cores passed, with a wait of 1.7 s. One on 6 shared cores waited 70 s, and did not restore three copies within 2 minutes.
An audit of 15 minutes on one machine, without a background load, had no violation in 985,708 operations. The full-size cluster was not run again.

## Test

The scenarios `read-flood`, `read-flood-grpc`, `read-flood-http`, `load-curve` and `rack-loss` are expected failures.
So is `TestBusyFullSizeClusterRecoversFromAClientOutage`, on [48 simulated nodes](../full-size.md#in-the-simulator).

## What failed

With `tcp_thin_linear_timeouts`, the short `read-flood` at 20,000 packets a second had a renewal p99 of 4.1, 4.1 and 4.2 s, and lost no lease.
Without it, p99 was 4.5, 4.7 and 4.5 s, and 0, 2 and 0 of about 1,300 leases were lost. That is too little to set the option.

A later trace showed that the flood's handshakes cause a packet loss of 30 to 55% for seconds. Renewals also wait for their commits, because links between nodes
reach their user timeout of 2 s. False failovers then add dials, and some runs collapse. None of these changes prevented that, so none was kept.
The table has the lease losses of all comparisons at a fixed capacity of 6,500, on a shared machine. The flood of 3,000 clients lasted 30 s at a TTL of 20 s, and the others 8 s at 8 s.

| Variant | 1,500 clients | 2,000, logs on a disk that stalled | 2,000 | 3,000 |
|---|---|---|---|---|
| 0.2.0 | | | | 92 |
| Before [the priority of new connections](new-connections-delay-renewals.md) | 2; 93 | | | 1,893 |
| With it | 0; 0; 2 | 45; 1,080; 1,229 | 3; 45; 19 | 2,135; 1,340 |
| `--tcp-only` | 1; 0 | | | |
| A link timeout of 6 s | | 18; 409; 389 | | 60; 3,788; 2,176 |
| That, and `tcp_thin_linear_timeouts` | | 25; 896; 289 | | 3,653; 270 |
| Both, and `tcp_rto_max_ms=1000` | | 26; 226; 2 | | 147; 4,442 |
| A link timeout of 16 round trips, from 2 to 6 s | | | 1,896; 3; 229 | |
| That, and each accept waits for its goroutine's start | | | 86; 261; 31 | |
| That timeout, and 16 accepts for each round | | | 4; 14; 7 | 595; 3,348 |
| Only 16 accepts for each round | | | | 4,351; 39 |

One variant's runs differ a hundredfold, so the one run of 0.2.0 neither shows nor excludes a regression.

## Later findings

The simulator now has [costs for handshakes](../simulated-peak.md), and loses leases in the `TestPeak` tests. That entry also traces the waits of
`TestBusyFullSizeClusterRecoversFromAClientOutage`: they come mostly from the older model's bound of 8 requests in an iteration.
