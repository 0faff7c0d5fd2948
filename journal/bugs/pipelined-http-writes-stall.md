# Pipelined HTTP writes stalled after a silence

## Found by

An independent test of the clients and connectors, by a model.

## Symptom

After a second of silence on their connection, they waited for 1 s. With a timeout of at most 1 s, all got status 503.

## Cause

[The wait for a backlog](abandoned-gateway-write-applies-late.md) needed an idle reader, but net/http reads no further request until the current one ends.

## Fix

HTTP/1.1 cancels only by a close, which the socket shows without a reader. Its wait ends when a round trip has brought no input
to a socket that has room for more.

[One rule](../abandoned-writes.md) has since replaced the wait after a silence.

## Test

`TestLargeHTTPPipelineAfterASilenceHasNoLongWait`

## Cost

None. Pipelines of over 32 KiB needed [another fix](large-http-pipelines-stall.md).
