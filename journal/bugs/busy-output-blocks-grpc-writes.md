# No gRPC write started while responses kept its connection busy

## Found by

An independent test of the clients and connectors, by a model.

## Symptom

After 1.5 s without calls, 100 readers saturated a link of 20 Mbit/s. Every put on their channel then timed out after 8 s.

## Cause

[An unreleased fix](long-backlog-overwrites-later-write.md) made those writes wait for the answer to a ping. The ping was sent only if the output was idle between two frames.

## Fix

Otherwise gRPC's next write to the socket includes the ping, at its first frame boundary outside a header block.

## Test

`TestPingIsSentAtTheNextFrameBoundaryOfBusyOutput`

## Cost

One copy of that write's buffer.

## What failed

Nothing.
