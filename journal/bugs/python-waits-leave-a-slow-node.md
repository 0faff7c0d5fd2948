# Python lock waiters lost their positions on a slow node

## Found by

An independent test of the clients and connectors, by a model.

## Symptom

A client moved 400 watches seven times in one burst of events. If reads through its node took 1.2 s, a later waiter got the lock first.

## Cause

[The check for an isolated node](python-wait-stays-on-isolated-node.md) gave each read 1 s.

## Fix

Its first read has 4 s. With more, leaving an isolated node could take over 10 s. It then reads through up to six other endpoints at once.

## Test

`test_lock_wait_keeps_its_position_on_a_slow_node`, `test_one_check_leaves_several_isolated_endpoints`.

## Cost

Waits leave an isolated node after up to 8 s instead of 5. A node whose reads take over 4 s still counts as isolated.
An outage of the key's partition makes a client connect to those endpoints.

## What failed

With one other endpoint for each check, waits needed 12.7 s to leave an isolated rack with two, as an independent test by a model showed.
