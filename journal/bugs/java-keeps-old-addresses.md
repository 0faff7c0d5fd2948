# The Java client keeps the old addresses of nodes for 30 s

## Found by

An independent test of ordinary use, by a model.

## Symptom

Calls fail for that long, and every lease with the default TTL ends.
Trigger: All nodes restart together, on new addresses behind their names.

## Cause

`Link.resolveAddress` uses the JVM's cache of names, in which the first redial of the outage stores the old address.

## Fix

Java 17 has no call that bypasses that cache. But the cache's key is the name as it was given, and resolvers ignore the case of letters. So after a failure, `HostNames.resolveAgain` inverts
the case of some of the name's first six letters, by the present second. All clients of a JVM share that second's result.

We rejected a JVM-wide `networkaddress.cache.ttl`, which is the program's to set and is read only once, and JNDI's resolver, which ignores the hosts file and the search domains.

A name with fewer than five letters has too few variants, so its addresses can still be up to 30 s old. So can those from `-Djdk.net.hosts.file`, whose reader compares the case.

## Test

`PathTest.clientFollowsANameToItsNewAddress`
