# The default memory quota ignored `MemoryHigh=`

## Found by

An independent test of 0.4.0, by a model.

## Symptom

None was observed; the bug was found by reading. A node with only that limit would accept data until the kernel throttles it.

## Cause

`readMemoryCapacity` read only `memory.max`.

## Fix

It takes the lowest `memory.max` or `memory.high` of the cgroup and its ancestors. A node with `MemoryHigh=` thus gets a lower default quota than before.

## Test

`TestMemoryCapacityIsTheLowestCgroupLimit`. No real cgroup was used.
