# Renewals hide the unread watches on their connection

## Found by

An independent test of the connectors, by a model.

## Symptom

A worker with 100 unread watches and one lease made its node reject other clients' large messages indefinitely.

## Cause

One account covers a gRPC connection, and any response that left it counted as progress.

## Fix

`limiter.MultiplexedAccount` records progress for each stream. The connection's is that of its slowest streams, leaving out up to 15
that hold less than half of its bytes. Partly received requests follow the same rule.

## Test

`TestResponsesOfOtherStreamsDoNotHideAStalledStream`, `TestMultiplexedAccountIsStalledIfMostOfItsBytesAre`.

## Cost

If others need the memory, the whole connection is closed, and its renewals reconnect. grpc-go gives a server no way to reset one
stream, and a status would queue behind the unread responses.
