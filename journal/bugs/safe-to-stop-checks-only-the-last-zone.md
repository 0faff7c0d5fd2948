# `safe-to-stop` approved two of three zones

## Found by

An independent test of 0.4.0, by a model.

## Symptom

`safe-to-stop --whole-zone z1 --whole-zone z2` succeeded.

## Cause

The flag was a plain string, so the last value won.

## Fix

It is one of the flags that reject an empty value and a second, different one.

## Test

`TestSafeToStopRejectsASecondZone`
