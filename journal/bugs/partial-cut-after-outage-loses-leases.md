# A partial cut soon after an outage ends Java leases, and stalls Python

## Found by

An independent test of the clients under partial cuts, by a model. It was a regression of [the rules for a reconnection](../native-reconnection.md), which [an earlier fix](java-loses-leases-after-partial-return.md) had only narrowed.

## Symptom

A light client reaches none of 18 nodes for 3 s, then all for 5 s, and then only some, of which each can relay to the owner. Java calls waited up to 21 s, and leases of 20 s ended. Python calls waited up to 17 s.

## Cause

The outage leaves sessions with many nodes, and both clients took an open session for a working one.

- Java asked them for routes one at a time, for 1.2 s each, and dialed nothing while one was left. A fresh client, which dials every 250 ms, was faster.
  The first answer then ended a second isolation, which cleared the owner's suspicion, and a relay was sought only after a new one, through a random node.
- Python dialed nothing while it was congested and two connections looked responsive. Its redials needed the budget, one in 8 s. After the isolation it chose a cut replica as its relay.

## Fix

Only a response since the failure shows that a node is reachable.

- Java: for 10 s after an unanswered route query, a node is suitable only if it has responded since. The search pings the other sessions in the rotation of its dials, one node in 250 ms, and each at most once in 4 s.
  The end of an isolation still clears all suspicions, but an owner that stays silent for 1 s is probed through another node, and suspected again if that probe succeeds.
- Python: an isolated client dials every node once without the budget, whatever its old connection looks like, at 250 ms in the first 6 s. For 30 s it prefers the nodes that have responded since.

One run each, on two busy cores, with 16 Java or 8 Python leases and four callers. The cells have the lost leases, the least remaining time and the longest call.

| Cut in the second fault | Java before | After | Python before | After |
|---|---|---|---|---|
| The owner, a replica and 10 others | 2, 0 s, 13.1 s | 0, 7.6 s, 8.3 s | 0, 9.9 s, 7.5 s | 0, 11.3 s, 5.3 s |
| All members and 7 others | 1, 0 s, 19.2 s | 0, 8.1 s, 6.8 s | 0, 5.2 s, 11.1 s | 0, 9.7 s, 6.6 s |
| All but one node without a copy | 4, 0 s, 16.4 s | 0, 7.1 s, 9.3 s | 0, 0.2 s, 17.4 s | 0, 6.7 s, 8.3 s |

Without the earlier outage, Python's last row fell from 12.3 to 6.1 s. A version with the faster search, but without the preference, was worse than none: 19.6 s and a lost lease.

**Costs.** An isolated Java client sends up to four small pings a second more. If an outage ends within 7 s, a Python client has up to twice as many dials pending, about four, and each becomes a handshake. Neither was measured with a fleet.
The search is linear, so a client that reaches one of far more than 18 nodes still waits for over 10 s. Python still waits 3 s after each dial that has connected, which a proxy in front of cut nodes would prolong; that was not run.

## Test

`PathTest.sessionsWithCutNodesDoNotDelayTheSearchForARelay`, `test_isolated_client_dials_each_node_quickly_after_an_earlier_outage` and `test_node_that_has_ended_an_isolation_is_preferred_to_a_silent_replica`
