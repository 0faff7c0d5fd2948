# A short DNS outage ended all leases of a Java client

## Found by

An independent test, by a model, of [short-lived keys](../short-lived-keys.md). With tickets of 12 hours, a client reached this code only after 11.

## Symptom

The nodes advertised host names, and DNS answered SERVFAIL for 45 s around the end of a ticket. Java clients lost 8 of 8 leases of 20 s. Go and Python lost none.

## Cause

Each session ends with its ticket, and the next join resolved the name again. The JVM's cache lasts for 30 s, and the client kept no address.

## Fix

Each peer keeps its last addresses, for sessions, connections and the fetch of a ticket. The JDK does not distinguish a deleted name from a failed lookup, so both use them. TLS and the cluster ID still reject another server there.

Not covered: a DNS server that does not answer delays each join by the resolver's timeout, and a node that the client has never resolved stays unreachable. The client of 0.4.0 still has the fault.

## Test

`KnownAddressesTest`.
In one run on real processes, with tickets of at most 30 s and SERVFAIL for about a minute, the new client kept its 8 leases of 10 s. That of 0.4.0 lost all.
