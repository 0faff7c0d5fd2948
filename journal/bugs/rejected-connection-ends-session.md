# A rejected connection ends the UDP session of the Go client

## Found by

An independent test of tickets, by a model.

## Symptom

Its other calls wait for over 3 s, and leases with a TTL of 3 s end.
Trigger: The tenant is at `--max-client-connections`, and the client starts a watch or a large put.

## Cause

`HandleConnectionFailure` disconnects the whole path. The pool then holds back all calls for that node for about 2 s, and the next dial repeats that.

## Fix

A connection that fails before its greeting, beside a session that answers, ends only the requests that were queued on it. For 2 to 3 s, plus twice the dial's duration, the transport
rejects further requests that need a connection without a dial. The core does not suspect the node. It marks those calls, and sends them through one relay for all of that owner's partitions.

Only the transport knows which requests need a connection, since that depends on its window and on the sizes of recent responses. So each such call first tries its owner, which costs it a backoff of 2 to 4 ms.
A predicate in the core would have missed the large reads. A rejected certificate still ends the session.

## Test

`TestRejectedConnectionLeavesTheSession` and `TestDeniedConnectionEndsTheSession`.
