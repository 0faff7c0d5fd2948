# Successive rollbacks of different controller members were not model-checked

## Found by

The project's own journal.

## Symptom

None. 45 rollbacks on real processes lost nothing.

## Cause

The model let only member 0 lose data.

## Fix

Under `SUCCESSIVE`, any member takes that role once the previous one has reached its floor, and restarts with any log that has existed.
Pre-votes from before each member's rollback still count. The searches find no violation, so the code is unchanged.

## Test

The `SUCCESSIVE` lines of `spec/checks.txt`. [spec/README.md](../../spec/README.md) has their bounds.

## Cost

None.
