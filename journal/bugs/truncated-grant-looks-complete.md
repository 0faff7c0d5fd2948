# Behind haproxy, a crash during the connection test looks like a grant

## Found by

An independent test of [the test of abandoned waiters](haproxy-keeps-abandoned-waiters.md), by a model. No release has had the bug.

## Symptom

A node was killed between the first space of `/v1/lock` and its token. Through haproxy, `curl -f` exited with 0 and a body of one space, so a script would have started its job without the lock.

## Cause

That response ended with its connection, to avoid haproxy's delay of chunks. haproxy takes a reset for such an end.

## Fix

The response is chunked, and the test waits out haproxy's 200 ms. A call with HTTP/1.0, as from nginx, has no chunks, and so gets no test.

## Test

`TestGrantAfterAConnectionTestIsChunked`, and the finder's script with haproxy.
