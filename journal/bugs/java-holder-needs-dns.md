# Java's default holder needs a DNS lookup

## Found by

An independent test of ordinary use, by a model.

## Symptom

The first `lock` blocks for up to 10 s, and its holder is `PID@localhost`, which other hosts can share.
Trigger: The host's own name does not resolve.

## Cause

The static initializer of `LeaseOptions` calls `RuntimeMXBean.getName`, which resolves the host's name.

## Fix

**Open.** Proposed: Use `ProcessHandle` and the kernel's host name.

## Test

`KnownIssuesTest.defaultHolderNeedsNoLookupOfTheHostsName` is an expected failure.
