# `controller remove` of a working member was accepted beside a stalled disk

## Found by

An independent test of the operator's tools, by a model.

## Symptom

The controller committed nothing more, so nothing failed over.

## Cause

A member counted if it sent messages. A removal that leaves two voters needs both their disks.

## Fix

The command first [probes the log](safe-to-stop-counts-a-stalled-disk.md), and fails unless a majority of the remaining voters stores that entry within 3 s.

## Test

`TestRemovalNeedsAMajorityOfWorkingDisks`

## Cost

Two or more calls. The command of an earlier release lacks the check.
