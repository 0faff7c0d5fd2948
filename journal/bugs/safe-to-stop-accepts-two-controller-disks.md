# `safe-to-stop` accepted the disks of two controller members

## Found by

An independent test of the recovery commands, by a model.

## Symptom

`safe-to-stop c2 c3` exited 0 with five members. A command then committed on those two and the leader. They returned empty while the leader was paused, so the map rolled back, a stale replica sealed alone, and versions fell from 7 to 4.

## Cause

The check asked for a remaining majority that is up to date at that moment. That gives availability. The promise also covers lost disks, and a later command can have two of its three copies on them.

## Fix

The check accepts at most one controller member.

## Test

`TestSafeToStopCountsDisksThatAreAboutToMatter`.

## Cost

Two members of five that share a rack must stop one after the other.
