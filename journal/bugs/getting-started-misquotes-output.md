# Getting started quotes an output that often does not appear

## Found by

An independent test of ordinary use, by a model.

## Symptom

The paused worker prints "lease not renewed before its deadline" instead of "lease lost".
Trigger: Following that page.

## Cause

After the pause, both cases of the program's `select` can be ready, and they return different errors.

## Fix

The page quotes both. Both errors are right, so the program stays.

## Test

`TestGettingStartedQuotesTheErrorOfAPausedHolder`
