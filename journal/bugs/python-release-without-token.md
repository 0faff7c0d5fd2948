# Python's `Transaction.release(key, None)` deleted a plain key

## Found by

An independent test, by a model.

## Symptom

The transaction succeeded, and the key was gone.

## Cause

A release is a delete with a token, and the check for a zero let `None` pass as an omitted argument.

## Fix

`release` and `transfer` reject it.

gRPC stubs from before release 0.3.0 drop a token of 0 in the same way. Their request has the bytes of a valid write without a token, so no node can reject it. Those releases are not supported.

## Test

`test_transaction_rejects_a_release_without_a_token`
