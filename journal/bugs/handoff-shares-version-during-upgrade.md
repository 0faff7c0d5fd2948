# A handoff's two events share a version at cluster version 1

## Found by

The project's own journal.

## Symptom

Until an upgrade from 0.1.0 has raised the cluster version, a lock's release and its grant have one version.

## Cause

Release 0.1.0 gives each entry one version, and a copy rejects an entry whose record has any other.

## Fix

None is possible. While a node of 0.1.0 is in the cluster it can own any partition, and its handoffs share a version whatever the others do.
The cluster version rises by itself once none is left.

A newer owner cannot avoid it either. Its entries must suit a replica of 0.1.0, so two versions need two entries, and a failover can keep
only the first. That leaves a free key with a queue. An owner of 0.1.0 never grants from it, and gives the lock to the next newcomer
instead, which is worse than the shared version. Omitting the release event would be a silent gap in watches.

## Test

`TestHandoffHasTwoVersionsAtClusterVersion1` is an expected failure.

## Cost

None.

## Outcome

The case of earlier releases has ended: no node serves at cluster version 1. See [the oldest supported release](../oldest-supported-release.md).
