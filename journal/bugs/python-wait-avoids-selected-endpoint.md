# After a disconnection, a Python lock wait visited each isolated endpoint

## Found by

An independent test of the clients, by a model.

## Symptom

Waiting clients reached no endpoint for 8 s. When a rack was later cut off from the cluster, 8 of 30 got their free locks only after 12 to 21 s.

## Cause

A regression of [an earlier fix](python-lock-timeout-selects-failed-node.md). A call avoided an endpoint at which it had failed until the same connection had an answer.
The check of waits selects an endpoint with a probe on another connection, so the wait ignored the selection.

## Fix

An endpoint's selection counts as an answer for all its connections.

## Test

`test_wait_prefers_an_endpoint_that_was_selected_after_its_failure_there`

## Cost

None known.
