# Large HTTP pipelines stalled after a silence

## Found by

It remains from [the fix for smaller pipelines](pipelined-http-writes-stall.md).

## Symptom

After a silence on their connection, over about 32 KiB of pipelined HTTP/1.1 writes wait for 1 s. With a timeout of at most 1 s, they fail.

## Cause

The peer's close can be behind a full receive window. `hasReceiveSpace` takes the window for full once the unread input is a quarter
of the receive buffer, so `WaitForBacklog` waits for `maxBacklogWait`, even if all input has arrived.

## Fix

[A probe](../abandoned-writes.md) replaces the wait. A closed socket answers it with a reset, which no window delays.

## Test

`TestLargeHTTPPipelineAfterASilenceHasNoLongWait`, `TestFullWindowCountsAsAnAcknowledgement`

## Cost

None.

## What failed

`tcpi_rcv_wnd` would replace the estimate by the advertised window, but it is that of the last acknowledgement. On loopback it showed
93 KiB with 39 KiB unread, and with 59 KiB too, even after `TCP_QUICKACK`. A margin for that leaves a gain of about 30 KiB. From 124 KiB on the window
is 0, and only reading the peer's whole backlog into memory could show a close behind it. Not waiting would start abandoned writes.
