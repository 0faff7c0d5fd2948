# A node abandoned its handover after 5 s, whatever `--shutdown-timeout` was

## Found by

An independent test of the operator's tools, by a model.

## Symptom

With `--shutdown-timeout 60s`, a node got SIGTERM in a controller outage of 12 s. It exited after 6 s as the owner, without a warning, and writes failed.

## Cause

The node had a constant limit of its own, below the flag's default of 15 s.

## Fix

The daemon sets that limit above `--shutdown-timeout`, so the flag ends the handover, with a warning.

## Test

`TestStoppingNodeWaitsOutAControllerOutage`.

## Cost

By default, a node that cannot hand over takes 15 s to exit instead of 5 s. It serves meanwhile.
