# A late `namespace delete` deleted the next namespace with that name

## Found by

An independent test, by a model.

## Symptom

The command exited with 5. The operator repeated it and created the namespace again, and clients wrote 100 keys. The first request then arrived, and deleted them. A late `namespace update` replaced a later quota.

## Cause

No rule counted a namespace's write among those that [can undo another](../conflicting-writes.md).

## Fix

The commands send ordered writes. The owner marks each creation, update, deletion and restore, whatever its result, and only those, so that a busy namespace does not starve the command.

Sending the namespace's ID with a deletion would have covered that case alone, and not a late creation or update. An owner of release 0.4.0 makes no such check.

## Test

`TestOnlyTheLifecycleOfANamespaceOvertakesItsOrderedWrite` and `TestEveryCommandOrdersItsWrites`
