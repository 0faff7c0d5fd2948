# An empty `EPOCHKV_*` variable removed a condition

## Found by

The project's review of ignored input. An independent review, by a model, reproduced it.

## Symptom

`EPOCHKV_IF_VERSION=$version epochkv put` with an empty `$version` overwrote another client's write. The token and the idempotency key were dropped likewise.

## Cause

Every empty variable counted as unset, although the same empty flag was rejected.

## Fix

A variable that is set and empty is a usage error for each flag that restricts a command.

## Test

`TestEmptyConditionVariableIsRejected`.

## Cost

An environment file that sets such a variable to nothing must drop the line.
