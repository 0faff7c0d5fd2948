# Java clients lose leases if an outage ends for only some nodes

## Found by

An independent test of the clients under partial cuts, by a model. It was a regression of [the rules for a reconnection](../native-reconnection.md).

## Symptom

A client reaches none of 9 nodes for 3 s. Then it reaches a replica, but not the owner and several other nodes. Of 20 leases with a TTL of 20 s, one or two ended.

## Cause

The client ended the same isolation repeatedly. Each failure of a node that stayed cut started another, because a light client gets no response for 1 s.
Each end cleared the suspicion of the owner, and restarted the wait for a relay.

## Fix

For 20 s after an isolation, only the failure of a node that has responded since its end starts another.

| Reachable after 3 s | Before: least remaining time, longest call | After, in two runs |
|---|---|---|
| A third of the nodes | 2.8 s, 16.8 s | 7.2 s, 7.2 s; 7.2 s, 7.1 s |
| One replica | 1 of 20 leases lost, 19.2 s | 6.8 s, 8.4 s; 5.8 s, 7.6 s |

The calls' times include the outage. After an outage of 10 s with the owner still cut, four leases had at least 2.1 s left, in one run.
Service returned 3 to 5 s after a replica did, against 1.5 s before those rules, because the owner's suspicion started again once. [A later fix](partial-cut-after-outage-loses-leases.md) removed that wait.

## Test

`PathTest.nodeThatStaysSilentAfterAnIsolationStartsNoFurtherOne` checks the rule. No test in the repository has the whole fault.
