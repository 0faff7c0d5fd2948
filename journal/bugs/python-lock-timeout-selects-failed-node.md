# A lock's timeout sent a Python client to failed nodes

## Found by

An independent test of the clients and connectors, by a model.

## Symptom

Beside an isolated rack, threads polled a held lock with `timeout`. Locks of free keys failed, and in one run 6 of 20 leases ended.

## Cause

Each failed attempt moved the whole client to the next endpoint, and the end of a wait is a failed attempt.

## Fix

Only a success changes the selected endpoint. A failure moves only its own call, and starts [a search](python-leases-end-on-isolated-rack.md),
which probes the selected endpoint first.

## Test

`test_lock_timeout_selects_no_isolated_endpoint`

## Cost

A health check and a read for each timeout. Until a retry or a probe has succeeded, new calls still make their first attempt at a failed node.
