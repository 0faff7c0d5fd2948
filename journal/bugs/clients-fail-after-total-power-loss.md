# Clients failed for minutes after a power loss of all servers

## Found by

[The independent audit](../independent-audit.md), on separate machines.

## Symptom

On a healthy cluster, one generator's Go clients failed reads for 130 s, and Python on grpcio 1.51 failed every call for 330 s.

## Cause

Go: [a throttle that never ended](../flood-recovery.md#a-throttle-that-never-ended). Python: grpcio 1.51 polls a channel only during a call, or every 5 s.

## Fix

A response that outlasts its call also ends a throttle. A health check stays pending on a failed endpoint.

## Test

`audit/scripts/run-local` on three nodes, with grpcio 1.51.1, two power losses of all servers for 16 s, and `epochkv bench --rate 14000 --leases 15000`.
The audit had no violation, and no call waited over 1.7 s after the restart. No call of `bench` failed that began in the last 8 s of an outage or later.

## Cost

None was measured.

## What failed

That was one run on one machine, with little data, and without a control that lacks the fixes. `bench` lost 26,973 leases, whose TTL was 20 s.
