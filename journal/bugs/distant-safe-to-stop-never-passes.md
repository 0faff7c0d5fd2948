# `safe-to-stop` never passed from a distant workstation

## Found by

An independent test of a running cluster, by a model.

## Symptom

With TLS and 180 ms between the command and a healthy cluster, it always said that a node had not shown that it was up to date.

## Cause

The first pass has no evidence from after the start. Its calls took over 3 s, so no second pass ran.

## Fix

The check gives up only after a pass that began 3 s after the start.

## Test

`TestSlowCallsDoNotMakeAStopUnsafe`.

## Cost

A check that lacks evidence takes up to one more pass.

## What failed

Nothing.
