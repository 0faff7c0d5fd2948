# The `backup` of 0.3.0 silently omitted every etcd namespace

## Found by

Two independent tests, by models.

## Symptom

Against upgraded servers, `backup` and `restore` exited with 0, and 0 of 100 etcd keys came back.

## Cause

The command decides what a backup contains, and no server checked that it knew every kind of record. [The fences of 0.1.0](old-backup-omits-fences.md) were the same bug, and its guard knew only that release.

## Fix

The servers reject the protocol version of 0.3.0. For later releases there is a guard: every backup lists the idempotency keys of each partition, and nothing else does.
The owner rejects that request at any cluster version above `lastFullySavedVersion`. So the next format serves no backup at all, not even to its own command, until somebody has decided which commands are complete.

| Option | Verdict |
|---|---|
| Require the background class, which the command sets from 0.4.0 on | Built, and wrong: a client omits the class in a relayed request, so a backup through a tunnel failed. `TestCommandsWorkThroughOneTunnel` showed it. |
| The command declares its cluster version | 0.4.0 declares none and is complete, and its owners reject an unknown field. A release with a new kind of record can add the field, since 0.5.0 is then too old as well. |
| The owner exports opaque records | The file would depend on the store's encoding, and a restore would need a second write path. Not built. |

## Test

`TestLaterClusterVersionServesNoBackupOfThisRelease`.
`TestMatrixHasEverySpaceMarkAndFieldOfARecord` and `TestBackupHasEveryKindOfRecord` fail for a new space, field or kind of list that has no row.

## Cost

Files that 0.3.0 has written lack their namespaces for good.
