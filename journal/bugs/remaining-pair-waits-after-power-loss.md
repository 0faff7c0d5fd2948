# A partition waited for its excluded replica after a power loss of both other members

## Found by

The project's own journal.

## Symptom

One replica was absent and excluded. Both other members lost power, and returned with their disks. The partition served nothing until the third returned.

## Cause

Neither copy was `current`, so the seal needed all three replies. The excluded replica's reply proves nothing: no commit relied on it.

## Fix

Under a confirmed exclusion both other members have stored every commit, and at most one of their disks is old. So their two replies
complete a seal if both have a whole copy. `spec/partition.pml` checks this under `EXCLUSION`.

## Test

`TestPartitionServesAfterBothRemainingNodesLosePower`, and the simulator's `remaining-pair`, which kills the mutant `seal-pair-counts-excluded`.

## Cost

The controller relies on it only from cluster version 3 on, because an earlier owner would not complete that seal. The rule is safe under any confirmed exclusion, so a node checks no version.
If one of the two copies is empty or partial, the partition still waits.

## What failed

One rebooted copy loses a write (`MUTANT_SEAL_BY_ONE_REBOOTED_COPY`), and so does a pair that includes the excluded replica (`MUTANT_SEAL_PAIR_COUNTS_EXCLUDED`).
