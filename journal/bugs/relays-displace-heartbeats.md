# Relayed reads of large values caused failovers

## Found by

An independent test of replication, by a model.

## Symptom

At 1 Gbit/s, 30 clients caused dozens of failovers without a fault. After a first fix, 150 clients at 300 Mbit/s still caused five with reads of 3,900 bytes.

## Cause

Relayed payloads had no limit on the link that carries heartbeats, which drops all messages beyond 64 MiB.

## Fix

From cluster version 3 on, only requests, and responses below 4 KiB, share that link, up to 256 KiB in flight to each peer. All others take the connection
for snapshots, where a round of their own keeps a request from being duplicated. There, large requests and reads have a window of 8 MiB, and
the rest one of 40 MiB. Beyond it, a request or read gets `OVERLOADED`, a logged write `IN_DOUBT`, and a woken watch an empty page.

Below version 3, payloads from 4 KiB on share 8 MiB of the heartbeats' link, and responses of logged writes and of watches are always sent.

## Test

`TestRelayedReadsDisplaceNoMessageBetweenMembers`, and those in `internal/node/relay_window_test.go`.

## Cost

Clients that relay many large values at once retry some. A request that is lost with the connection for snapshots alone waits for its client's timeout.

## What failed

The window alone left 65 failovers: beside ten clients, the link gets a twelfth of the bandwidth, and 8 MiB then outlast the timeout of a heartbeat.

Without a window for them, the responses of writes and watches overflowed the other connection, which dropped them along with snapshot chunks.
