# A cursor that names absent partitions exhausts a node's memory

## Found by

An independent test of rights, tenants and limits, by a model.

## Symptom

Watches with a constructed cursor of 524,288 partitions started, delivered nothing, delayed other calls for seconds, and crashed the node.

## Cause

A cursor was accepted if its partitions covered all hashes. The client then looked up their routes forever.

## Fix

A cursor has at most 131,072 positions. Before a watch starts, each ancestor of its partitions must be known to have split. A cached route
can be outdated, so the client probes the ancestor: a confirmed answer proves that the cursor is invalid. The gateway counts a large
cursor until its watch has started.

## Test

`TestCursorMayNameOnlyPartitionsThatExist`, `TestCursorOfMorePartitionsThanAClusterHasIsRejected`.

## Cost

A client that has yet to learn of a split needs another round trip before it resumes a watch.
