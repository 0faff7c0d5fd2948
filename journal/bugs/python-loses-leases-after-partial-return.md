# Python clients lose leases if an outage ends for only some nodes

## Found by

An independent test of the clients under partial cuts, by a model. It was a regression of [the rules for a reconnection](../native-reconnection.md).

## Symptom

A client reaches none of 9 nodes for 3 s, and then only one replica. Of 20 leases with a TTL of 20 s, 6 ended, and calls waited for 15 s.

## Cause

An isolated client waited for each pending dial, even one without a SYN-ACK. A replica that it had dialed during the outage came after all other nodes.

## Fix

Only a dial whose TCP connection is open delays the next by 3 s. Otherwise the dials are 0.5 s apart, within the budget, and a route's replicas come first every 4 s.
In two runs no lease ended, at least 9.6 s were left, and no call waited for over 5.5 s, including the outage.

The cost: an isolated client starts up to two dials a second instead of one in 2 s, so more can connect when the outage ends. We did not repeat the measurements of a fleet's return.

## Test

`test_isolated_client_waits_only_for_a_dial_that_has_connected` and `test_isolated_client_dials_a_replica_again_before_other_nodes` check the rules. No test in the repository has the whole fault.
