# Tokens can fall across a restore if all clocks are wrong alike

## Found by

A review of the project's own records, by a model.

## Symptom

After a restore or an accepted loss, a token is below an earlier one.
Trigger: The nodes and the command's machine share a wrong time, now or at an earlier recovery, or an earlier `--above-version` has passed the clock.

## Cause

The version floor comes from the clocks.

## Fix

**Open: no fix exists.** Take one backup file and one reading of the clocks. In one history the file's cluster was the last. In another, a later cluster issued tokens from any floor below 2^62, and has been lost with all its disks.
The new cluster's inputs are equal in both, so any floor that it chooses is too low in some history. Only the operator or the clients know better.

Learning from the clients was considered: a client that presents a higher token could raise the floor. But the first grant can precede it, and any client could then exhaust the versions.
[The floor's entry](../recovery-floor-and-delay.md#the-floor) has the other options.

## Test

`TestVersionFloorPassesAnEarlierOneIfAllClocksAreWrongAlike` is an expected failure.
