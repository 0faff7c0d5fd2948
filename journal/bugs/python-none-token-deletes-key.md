# Python's `Transaction().release(key, None)` deleted a plain key

## Found by

An independent test of the clients, by a model.

## Symptom

The transaction committed, and the key was gone. `put(key, None)` wrote an empty value.

## Cause

`reject_empty` accepts `None` for optional arguments, and was used for required ones too. protobuf omits such a field.

## Fix

`require_arguments` rejects `None` too, and a transaction's operation accepts no `None`. Go and Java have no such value, and reject a token of 0.

## Test

`test_required_argument_must_not_be_none`
