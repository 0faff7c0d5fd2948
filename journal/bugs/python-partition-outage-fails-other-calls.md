# One partition's outage failed a Python client's other calls

## Found by

An independent test of the clients and connectors, by a model.

## Symptom

With two of five nodes paused, 128 threads read a partition without a quorum. About 7 of 450 puts to a serving partition failed after 15 s.

## Cause

Each failed read moved the whole client, also to the paused nodes. The puts then needed retries.

## Fix

[Only a success changes the selected endpoint](python-lock-timeout-selects-failed-node.md).

## Test

`test_unavailable_partition_selects_no_isolated_endpoint`

## Cost

That of the linked fix. All calls still share one retry budget.
