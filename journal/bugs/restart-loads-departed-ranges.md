# A restart loaded the ranges that had left the node

## Found by

An independent test, by a model.

## Symptom

After splits and the addition of nodes, a node with 216 to 232 MiB of data peaked at 716 to 976 MiB in its restart.
With the same partitions from the bootstrap, the peak was 425 to 577 MiB.

## Cause

Children inherit their parent's snapshot and log records. The node loaded every snapshot whole while it first read the log, before it knew which copies it has.
If the range then differed, it loaded the file again beside that garbage. An ancestor's loader also kept the departed ranges between its members until it replayed the split.

## Fix

The node reads the state of its copies first. An ancestor's store then keeps only its members' ranges (`Store.KeepOnly`), both from the snapshot and from the log.
Filtering the snapshot alone would not do, because the log can hold as much of the departed data. The peak was then 447 to 561 MiB, as without splits.
That is 225 to 342 MiB beyond the data. By reading, the part above the documented 100 MiB is the history and the collector's headroom for a growing heap, which the page had omitted.

## Test

`TestRestartSkipsTheDepartedRangesOfAnAncestor`, `TestAncestorWithKeptRangesYieldsTheSameDescendants`.

## Cost

Loading the snapshots no longer overlaps the first reading of the log. With 910 MiB of snapshots and 1.6 GiB of log in the page cache, three restarts took 1.3 to 3.3 s,
against 1.5 to 2.1 s before. The machine was busy, so those runs do not resolve the difference.
