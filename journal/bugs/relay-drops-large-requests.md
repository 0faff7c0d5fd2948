# A relay that could not dial the owner dropped large requests

## Found by

An independent test of the nodes, by a model.

## Symptom

If a firewall blocked only a relay's dials of the owner, relayed renewals with values of 5,000 bytes got no answer, and up to 17 of 24 leases ended.

## Cause

Since [the relays' windows](relays-displace-heartbeats.md), payloads from 4 KiB on took the connection for snapshots, which their sender must dial.
Small requests still passed on the shared connection, so the clients kept that relay.

## Fix

Every request that fits in the 256 KiB of the shared connection takes it. **Open** for the others, and for responses from 4 KiB on: a node does not learn that its connection for snapshots has failed.

## Test

`TestRelayedRequestWithinTheMainWindowNeedsNoBulkLink`.

## Cost

Small payloads share their window with larger requests.

## What failed

With the same rule for responses, 150 clients that read 50,000 bytes at 300 Mbit/s caused 15 failovers in one run, against none in two without it.

## Outcome

The cause was in the host, and affected snapshots too. After a failed dial, the connection for snapshots now passes its messages to the shared connection that the peer has dialed,
until a dial succeeds. Behind a firewall that drops packets, the first large message of each minute without any waits 2 s for that failure.

`TestBulkMessagesTakeTheSharedConnectionOfAMemberThatCannotBeDialed` replaces the node's expected failure, which discarded those messages above the host and so could not see such a fix.
Splitting large payloads to fit the shared connection was rejected on paper: its window would limit every relay between regions to 4 MB a second.
