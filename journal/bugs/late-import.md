# A late `import` overwrote a later `put`

## Found by

An independent test, by a model.

## Symptom

`import` exited with 5, and its delayed request replaced a later value, or brought back a key after `delete --prefix`.

## Cause

It alone wrote without `OrdersWrites`, which stored an outcome for 11 minutes for each key.

## Fix

An ordered write [no longer stores one](../conflicting-writes.md), so `import` orders its writes too.

## Test

`TestEveryCommandOrdersItsWrites`
