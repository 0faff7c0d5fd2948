# A repeated `bootstrap` after a rollback served empty partitions

## Found by

The project's own journal, and then the simulator.

## Symptom

The controller returned to images from before the first placement, new nodes registered, and `bootstrap` ran again. The new nodes served empty partitions.

## Cause

Any `bootstrap` counted as the statement that the cluster is new. But the command is documented as safe to repeat, so a script can run it at each boot.

## Fix

Each run has a random nonce, and the cluster stores that of the run that has created it. Another run permits a placement only with `--confirm-new`, and otherwise fails with both remedies.
A leader that has raised the cluster's first doubt in its own term accepts any run. That keeps concurrent runs, a repetition after `--timeout`, and the command of 0.4.0 working.

| Option | Objection |
|---|---|
| Never place after a second doubt | A power loss before the nodes have registered would need every directory emptied. |
| The command confirms by itself if the first member that it asks has no cluster | That can be an emptied member beside two old images. |
| A new field for the nonce | Built first. A controller of 0.4.0 rejects an unknown field, so the new command could not bootstrap it. The nonce travels in `member_id`, which a bootstrap had ignored. |

No rule can check `--confirm-new`: a new cluster whose controller has lost power has the same disks. The real copies [are kept](second-placement-deletes-all-copies.md) if it is wrong.
Images from before the first election equal those from before `bootstrap`, from which it creates a cluster too.

## Cost

After a power loss or an upgrade before the first placement, a script that repeats `bootstrap` fails until an operator adds the flag.

## Test

`TestRepeatedBootstrapAfterARollbackServesNoEmptyPartition`, `TestAnotherRunOfBootstrapNeedsAConfirmationAfterASecondDoubt`.
