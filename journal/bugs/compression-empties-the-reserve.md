# On a compressing file system, the reserve held no space

## Found by

An independent test of 0.4.0, by a model.

## Symptom

After another file had filled a btrfs volume with `compress`, the node failed a snapshot every second, and never recovered.

## Cause

The reserve consisted of zeros, so freeing it freed almost nothing.

## Fix

It consists of a ChaCha8 stream that is seeded with each step's offset, so no block compresses or repeats. A node writes an earlier release's reserve of zeros again, once, in the background.
The log's segments are still zeros. On such a file system a commit can therefore lack space, and then frees the reserve, as on any copy-on-write one.

## Test

`TestReserveOccupiesItsSizeOnACompressingFileSystem`. In the original case, the cluster is healthy after 5 s.
