# `ShardOwner` takes no shard if its options have a value

## Found by

An independent test of sessions, by a model.

## Symptom

Each `Balance` fails with "does not accept value".
Trigger: `Options.Value` is set, as for `Join`.

## Cause

`TryClaim` sends the value, which a claim does not accept.

## Fix

A claim omits the value, as in the Java client. The lease keeps its own, which `TryClaim` documents.

## Test

`TestMemberWithAValueTakesItsShard`
