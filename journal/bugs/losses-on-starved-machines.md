# Machines that lack CPU time lose leases in scenarios that otherwise pass

## Found by

A review of the project's own records, by a model.

## Symptom

Single runs lost up to 15,041 leases, or had waits of up to 75 s. Five of seven audits missed the bound of 10 s. A flood of four times the capacity once ended 22 leases of other holders.
Trigger: A zone's or rack's loss, a split and move, a growth, a reconnection or a flood, on few or shared cores. Repetitions on dedicated cores passed, but no run was traced, so another cause is possible.

## Cause

Unknown. The lack of CPU time is suspected: `watched-zone-loss`, `split-move`, `rack-loss`, `reconnect-storm` and `grow` have each passed on more cores, and three later floods lost no lease. The audits were not repeated.

## Fix

**Open.** Proposed: Trace one lost lease of each scenario on limited cores.

## Test

None shows these losses. The journal has [the scenarios](../full-scenarios.md), [the flood](../breaking-the-new-mechanisms.md), [the audits](../breaking-joins-and-sessions.md) and [the comparison with 0.3.0](../earlier-bugs-again.md).
