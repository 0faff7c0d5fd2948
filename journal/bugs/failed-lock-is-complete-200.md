# A failed lock was a complete response with status 200

## Found by

An independent test of the gateway and the Python package, by a model.

## Symptom

Behind a default nginx, `curl --fail .../v1/lock` exited 0 without the lock, if the wait failed after 45 s or the node crashed.

## Cause

A close completes an HTTP/1.0 response, so a failure needs a reset. The node's wrappers of a socket had no `SetLinger`, and the test used a plain listener.
A crash ran no code at all.

## Fix

The first heartbeat sets the socket's linger time to 0, below all wrappers, and only a grant restores it.

## Test

`TestOnlyAGrantCompletesALockInHTTP10`.

## Cost

None.
