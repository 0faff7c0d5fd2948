# Relayed reads of large values caused failovers

## Found by

An independent test of replication, by a model.

## Symptom

At 1 Gbit/s, 30 clients caused dozens of failovers without a fault.

## Cause

Relayed payloads had no limit on the link that carries heartbeats, which drops all messages beyond 64 MiB.

## Fix

Relayed payloads from 4 KiB on share a window of 8 MiB for each peer, which an echo empties. Beyond it, a request is not relayed, and the response of a read becomes `OVERLOADED`. Responses of logged writes and of watches are always sent.

## Test

`TestRelayedReadsDisplaceNoMessageBetweenMembers`.

## Cost

Clients that relay many large values at once retry some.
