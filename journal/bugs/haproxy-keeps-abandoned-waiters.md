# Abandoned waiters behind haproxy kept a free lock from everybody

## Found by

An independent test of the interfaces, by a model.

## Symptom

Three callers repeated `/v1/lock` through haproxy with its defaults, and closed each connection after 2 s. Nobody had the lock 100 s after its release.

## Cause

haproxy keeps its connection to the node open until a write to the caller fails, and the first heartbeat comes after 45 s. Each abandoned waiter got the lock for 4 s, so the queue grew faster than it shrank.

## Fix

If a lease of the key has expired lately, the node writes three spaces, 110 ms apart, before it sends the token. If its connection then closes, it releases the grant.
At a grant the status is known to be 200, so that costs no status code.

| Option | Result |
|---|---|
| Earlier heartbeats | Not built. Every wait would lose its status code, and the head of the queue would still mostly be a caller that has left since the last one. |
| A test at every grant | Not built. It would limit a contended lock to 25 handoffs a second. |
| A test of 40 ms with a chunked response | It passed with a simple proxy, and failed with haproxy 2.6, in 3 of 3 runs. That closed the node's connection 212 to 223 ms after the first space, as it did with a `Content-Length`. |
| The test with a response that ends with its connection | Built first: haproxy closes at the second space, also one that follows after 2 ms. But [a crash then looked like a grant](truncated-grant-looks-complete.md). |
| A test of 330 ms with a chunked response | Chosen. To bound its cost, it lasts for only 5 s after an expiry. A caller had the lock 16.3 s after its release, instead of 4.6, and the queue drains at only two abandoned waiters a second. |
| The same, extended by each failed test | Undone. An independent test by a model showed that it sustains itself without any proxy: 30 callers with a timeout of 3 s gave up during the tests, and one expiry cut their holds from 207 in 5 s to under 10, for good. |

It costs a waiter that has waited for 100 ms one read of the key's history, at most once a second for a key without expiries. For 5 s after an expiry, handoffs take 330 ms longer.

**Open:** the first abandoned waiter still has the lock for 4 s. So does each one with an idempotency key, whose repetition may have the same lease, and each one whose reset takes over 100 ms to reach the proxy.

## Test

`TestAbandonedWaitersBehindHaproxyPassTheLockOnAfterAnExpiry`. `TestWaiterThatGivesUpBehindHaproxyLeavesTheQueue` is an expected failure. Both use a proxy of their own, which does not delay chunks.
