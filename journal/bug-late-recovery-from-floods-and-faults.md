# Recovery from floods and large faults is late

## Found by

The project's own fault scenarios, and the audit.

## Symptom

- Calls fail over 5 s after a read flood, and a flood under a packet limit ends leases ([flood-recovery.md](flood-recovery.md)).
- The full `rack-loss` waited 16 s on 8 shared cores.
- Ten calls of the [audit](independent-audit.md) waited over 10 s.
- Faults at [full size](full-size.md) ended 322 leases.

## Cause

Under the packet limit, each traced loss was one renewal whose answer took 6.3 s at the start of the flood. That fits five doublings of TCP's retransmission timeout,
while the flood's handshakes fill the network. No pause reaches a client before its handshake.

In 1 of 96 simulated runs of `cpu-starvation`, a worker still shed renewals 5.7 s after the fault. Its last response had asked for a pause of 1.8 s,
which [defers renewals](bug-throttle-outlasts-overload.md) for 4 s more. With less, a client with one lease would skip none.

The [backlog of an outage](bug-backlog-of-an-outage-ends-leases.md) may explain the last three symptoms.

## Fix

**Open.** The full `rack-loss`, the audit and the full-size cluster were not run again.

## Test

The flood scenarios and `rack-loss` are expected failures.

## What failed

With `tcp_thin_linear_timeouts`, the short `read-flood` at 20,000 packets a second had a renewal p99 of 4.1, 4.1 and 4.2 s, and lost no lease.
Without it, p99 was 4.5, 4.7 and 4.5 s, and 0, 2 and 0 of about 1,300 leases were lost. That is too little to set the option.
