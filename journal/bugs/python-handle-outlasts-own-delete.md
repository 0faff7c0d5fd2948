# A Python handle outlasted its own client's delete

## Found by

An independent test of the clients, by a model.

## Symptom

After `delete` or a transaction had freed a lease by its token, its handle was valid beside the next holder's until the response arrived.

## Cause

Only `release` ended the handle before its request was sent.

## Fix

Both calls now do that too.

## Test

`test_handle_ends_before_its_own_delete_is_sent`

## Cost

The handle also ends if the delete then fails a condition. The lease stays until its TTL ends or `release` is called.
