# `backup` fails beside a stream of large writes (open)

## Found by

An independent test of backup, restore and upgrades, by a model.

## Symptom

With four concurrent puts of 1 MiB into a partition of several pages, every `backup` exits 1 with "watch history lost". No file is replaced.

## Cause

The command brings its earlier pages to the last page's version from the watch history, values included. The history keeps 8 MiB, and the writers outrun one reader.

## Fix

None yet. It needs a snapshot cursor in the owner that a client can page through.

## Test

`TestBackupSucceedsBesideLargeWrites` is an expected failure.

## What failed

Watching only keys and reading the changed ones again was worked out on paper. It never ends for a tag that is rewritten continuously and exceeds one transaction's size, and it cannot give up the atomicity of a tag.
