# Abandoned waiters stay queued behind haproxy

## Found by

An independent test of the interfaces, by a model.

## Symptom

Each gets the lock for 4 s. Callers that retry can so keep a free lock from everybody.
Trigger: Callers close their `/v1/lock` connections, and haproxy keeps those to the node open, as it does by default.

## Cause

The first heartbeat that could reveal the closed connection comes after 45 s. With three callers that gave up after 2 s, nobody had the lock 100 s after its release.

## Fix

**Open.** Proposed: Send earlier heartbeats while a call waits.

## Test

`TestWaiterThatGivesUpBehindHaproxyLeavesTheQueue` is an expected failure. It uses a proxy of its own with that behavior.
