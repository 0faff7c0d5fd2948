# A pause outlasted a network delay on a node that got only relayed requests

## Found by

A simulated test of `SingleConnection` under successive cuts, by a model.

## Symptom

After one short cut between an owner and its replicas, every response asked for a pause of 200 ms. A list of many pages took 12.5 s on an idle cluster.

## Cause

The packet schedule took its time from the last report of a queue delay, and a relayed request has none. So the reservations never ended.

## Fix

It also uses the time of the node's ticks.

## Test

`TestPacketPauseEndsOnANodeThatGetsOnlyRelayedRequests`. In 80 seeds of the simulated test, the longest list then took 5.9 s.

## Cost

None.

## What failed

Two attempts to show it on real processes, with replicas that stopped for 250 ms, caused no pause.
