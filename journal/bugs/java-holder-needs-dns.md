# Java's default holder needs a DNS lookup

## Found by

An independent test of ordinary use, by a model.

## Symptom

The first `lock` blocks for up to 10 s, and its holder is `PID@localhost`, which other hosts can share.
Trigger: The host's own name does not resolve.

## Cause

The static initializer of `LeaseOptions` calls `RuntimeMXBean.getName`, which resolves the host's name.

## Fix

The holder comes from `ProcessHandle` and `/proc/sys/kernel/hostname`. The JDK has no call that returns the name without a lookup, so other systems than Linux keep the old way.

## Test

`LeaseTest.defaultHolderNeedsNoLookupOfTheHostsName`
