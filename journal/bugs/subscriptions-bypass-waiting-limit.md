# `SUBSCRIBE` bypasses `--max-client-waiting`

## Found by

An independent test of the limits, by a model.

## Symptom

One connection held 1,048,576 prefixes, and no other tenant's prefix watch could start.

## Cause

Admission checked the limit only for a request with `wait_ms`, and a subscription waits without it. So does `LEASE_HISTORY`.

## Fix

Both are checked.

## Test

`TestAccountsBoundConnectionsAndIdentities`.

## Cost

None.
