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

A name with fewer than five letters has fewer variants than the cache has seconds. At one a second, it used them up and then got results that were up to 30 s old.
Its variants are now spread over 32 s, so a result is at most 2, 4, 8 or 16 s old with four, three, two or one letters. That costs such names the quick reaction of the first seconds.
The unchanged name is one of the variants, and a lookup from before the failure can have cached it, which can double those times once.

We found no further variants: a trailing dot turns the search domains off. So the shortest names remain a [known issue](../../docs/known-issues.md#java-follows-a-very-short-host-name-to-its-new-address-late),
as does `-Djdk.net.hosts.file`, whose reader compares the case.

## Test

`PathTest.clientFollowsANameToItsNewAddress` and `HostNamesTest`
