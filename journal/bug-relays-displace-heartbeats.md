# Relayed reads of large values caused failovers

## Found by

An independent test of replication, by a model.

## Symptom

At 1 Gbit/s, 30 clients caused dozens of failovers without a fault.

## Cause

Relayed payloads had no limit on the link that carries heartbeats, which drops all messages beyond 64 MiB.

## Fix

Relayed payloads from 4 KiB on share a window of 8 MiB for each peer, which an echo empties. Beyond it, a request is not relayed, and the response of a read becomes `OVERLOADED`. Responses of logged writes and of watches are always sent.
From cluster version 3 on, the large responses of reads take the connection for snapshots, with a window of their own.
So do those of writes and watches once the first window is full, since one large value can wake any number of relayed watches.

## Test

`TestRelayedReadsDisplaceNoMessageBetweenMembers`, `TestLargeRelayedResponsesShareNoMessageWithHeartbeats`, `TestRelayedWatchResponsesBeyondTheWindowShareNoMessageWithHeartbeats`.

## Cost

Clients that relay many large values at once retry some.

## What failed

The window alone left 65 failovers: beside ten clients, the link gets a twelfth of the bandwidth, and 8 MiB then outlast the timeout of a heartbeat.

Relayed requests still take up to 8 MiB of the heartbeats' link, whose order keeps a first attempt from being duplicated.
