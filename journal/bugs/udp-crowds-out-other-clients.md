# UDP traffic can crowd out other clients

## Found by

A review of the project's own records, by a model.

## Symptom

A node's link or socket buffer fills.
Trigger: An authenticated client chooses the lane of renewals, or asks for 16 KiB with each packet, without congestion control. Or anybody floods the port with forged heartbeats.

## Cause

The kernel steers a packet by its own header, before any check, and a node does not pace its responses.

## Fix

**Open.** None is proposed.

## Test

None. [The journal](../ticket-review.md) has the review.
