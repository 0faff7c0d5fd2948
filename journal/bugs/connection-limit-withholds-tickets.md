# A node at its connection limit ended the leases of UDP clients

## Found by

An independent test, by a model, of [short-lived keys](../short-lived-keys.md). With tickets of 12 hours, a client reached this code only after 11.

## Symptom

Two tenants filled `--max-connections 40` with idle connections. After 9.5 minutes, the Go and Java clients of a third, which needed no connection for their calls, each lost 8 of 8 leases.

## Cause

Only an admitted connection delivered a ticket. `Server.admit` issued one, and discarded it at the limit.

## Fix

The rejection has the greeting with the ticket, which costs the node no further file. The Go client, also that of 0.4.0, already read the greeting of a fetch whatever its status. The Java client now does.

A separate greeting before the rejection would have served the Java client of 0.4.0 too, which still has the fault. But every client would count that connection as open, move requests to it, and fail the link at its end.
A client without a ticket is rejected as before.

## Test

`TestRejectionAtTheConnectionLimitHasATicket`. The Java side has no test in the repository.
In one run on real processes, with tickets of at most 30 s and full nodes for over a minute, both Go clients and the new Java client kept their 8 leases of 10 s. The Java client of 0.4.0 lost all.
