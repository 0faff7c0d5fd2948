# A named Lock without a deadline ended after 15 s

## Found by

An independent review of the gateway, by a model.

## Symptom

A gRPC `Lock` with `epochkv-waiter` and without a deadline failed if its partition did not serve for its first 15 s.

## Cause

It starts with two ordinary requests, to which the gateway's client applied its `RequestTimeout`.

## Fix

Such a call gets a deadline of 100 years, which replaces that timeout.

## Test

`TestNamedWaiterWithoutADeadlineOutlastsTheRequestTimeout`

## Cost

None.

## What failed

Nothing.
