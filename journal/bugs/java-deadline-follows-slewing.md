# A time daemon can make a Java holder overlap with the next

## Found by

A comparison of the manual's pages, by a model. The guarantees say that time daemons do not matter, and the Java guide asks for a setting of chrony.

## Symptom

Not reproduced. By computation, a clock that runs 8% slow keeps a handle with a TTL of 20 s valid for 21.5 s after its last renewal, and the lease expires after 20.1 s.

## Cause

`Clock` reads `System.nanoTime`, the wall clock and `/proc/uptime`. [A time daemon slews all three](../holder-clock.md), and the deadline's margin is 1%. Java 17 cannot read `CLOCK_MONOTONIC_RAW` without native code.

## Fix

**Open,** and none was tried. A margin of 9% would cover chrony's default, and would shorten the outage that a Java holder survives by as much.

## Test

None. A real test must slew the clock of the whole machine. It is a [known issue](../../docs/known-issues.md#a-time-daemon-can-make-a-java-holder-overlap-with-the-next).
