# A log that was cut at damage counted as a copy

## Found by

An independent test of the recovery commands, by a model.

## Symptom

The owner was lost, one replica lagged, and a bit flipped in the other's log. `--lost` needed no `--force`, the partition served without the writes, and a live lease was granted again with a lower token.

## Cause

Recovery only logged the damage. The seal and the controller counted any copy, also one that was half refilled after an empty disk.

## Fix

A copy is *partial* from its creation, or from a detected loss of log records, until it is current. The flag is durable. A partial copy counts as
none in a seal, for `--lost` and in `status`. A log that ends below its marker counts as damaged too. Recovery destroys the evidence, so
the file `log-damaged` keeps it until the first checkpoint. The seal completes in a subset of the cases that the model checks.

## Test

`TestCopyThatLostRecordsCompletesNoSealBesideALostMember`, `TestDamagedCopyIsWholeOnceItIsCurrent`, `TestPartialCopyCountsAsLost`.

## Cost

Damage makes every copy on the node partial, also one that lost no entry. New fields in `CopyState` and `CopyReport`, which earlier releases ignore.
