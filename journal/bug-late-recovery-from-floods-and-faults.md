# Recovery from floods and large faults is late

## Found by

The project's own fault scenarios, and the audit.

## Symptom

- Calls fail over 5 s after a read flood, and a flood under a packet limit ends leases ([flood-recovery.md](flood-recovery.md)).
- The full `rack-loss` waited 16 s on 8 shared cores.
- Ten calls of the [audit](independent-audit.md) waited over 10 s.
- Faults at [full size](full-size.md) ended 322 leases.

## Cause

Not diagnosed. The [backlog of an outage](bug-backlog-of-an-outage-ends-leases.md) may explain the last three.

## Fix

**Open; no change was aimed at these.** The packet limit, `rack-loss`, the audit and the full-size cluster were not run again.

## Test

The flood scenarios and `rack-loss` are expected failures.
