# A list succeeded without records after a closed TLS handshake

## Found by

An independent test of the clients, by a model.

## Symptom

Through a TCP tunnel whose node was down, `list`, `lease list` and `fence list` printed nothing, and `delete --prefix` and `lease revoke --holder`
removed nothing. All exited with 0. A Go client with `FailFast` was affected too, and so is 0.2.0.

## Cause

The handshake's error was `io.EOF`, which the call's error wrapped. Each loop over a `Lister` takes `io.EOF` for the end of the list.

## Fix

The client replaces `io.EOF` in every failure of a connection, and not only in that of an established one.

## Test

`TestListFailsIfTheEndpointClosesTheTLSHandshake`

## Cost

None.

## What failed

Nothing.
