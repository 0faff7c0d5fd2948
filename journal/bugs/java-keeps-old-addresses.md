# The Java client keeps the old addresses of nodes for 30 s

## Found by

An independent test of ordinary use, by a model.

## Symptom

Calls fail for that long, and every lease with the default TTL ends.
Trigger: All nodes restart together, on new addresses behind their names.

## Cause

`Link.resolveAddress` uses the JVM's cache of names, in which the first redial of the outage stores the old address.

## Fix

**Open.** Proposed: Java 17 cannot bypass that cache, so it takes a resolver of its own.

## Test

`KnownIssuesTest.clientFollowsANameToItsNewAddress` is an expected failure.
