# Three documented exceptions can give wrong answers

## Found by

A review of the project's own records, by a model.

## Symptom

Two old disks of one partition can lose writes undetected. A holder in a frozen virtual machine overlaps with the next. With `--unsafe-read-leases`, a suspended owner serves a stale read.

## Cause

In each, the evidence is in no process that runs.

## Fix

**Open: no fix exists.** Each has a harmless history with the same inputs for every running process.

| Exception | Harmless history | Harmful history | What would tell them apart |
|---|---|---|---|
| Two old disks | C is cut off. A and B lose power. All three return. | A and B commit a write while C is cut off, and return with images from before it. | A third record of each write. The controller cannot hold it without a part in every commit, and three acknowledgements stop a partition at its first failure. |
| A frozen guest | A holder checks its deadline, and acts. | The guest and all its clocks stop between the check and the action, for longer than the TTL. | Nothing in the holder: the freeze can follow any check, also a round trip. The resource can, by the token. |
| `--unsafe-read-leases` | An owner answers within its read lease. | Its clock has stopped, and another owner has committed a write. | A round trip after the read has arrived. That is the default, and omitting it is all that the flag does. |

## Test

None for the frozen guest, whose two histories are one run of the client. `TestDeclarationOfLossInDoubtBesideAnOldDiskLosesNoWrite` is an expected failure with two lost copies.
[The holder's clocks](../holder-clock.md) and [the read protocol](../read-protocol.md) have the attempts that narrowed the other two.
