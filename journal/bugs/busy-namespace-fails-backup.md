# One busy namespace with a short retention failed every backup

## Found by

Two independent tests, by models.

## Symptom

With 100 MB, a retention of 100 revisions and 500 writes a second, 7 of 9 backups ended with `compacted`, and wrote no file.

## Cause

The export read its pages at one revision that nothing kept, and only repeated that.

## Fix

After a compaction, the command reads the namespace's stored records from [the owner's snapshot stream](../backup-stream.md), and runs the same export on that copy in memory.

| Option | Objection |
|---|---|
| Hold back the compaction | The history would fill the namespace's quota, and a client's own compaction would have to wait or lie. |
| Bring earlier pages up to date with a watch | It fails in the same way once a page takes longer than the retention. |

## Test

`TestBackupReadsANamespaceThatIsCompactedBetweenAnyTwoPages`.

## Cost

In that case the owner scans its partition once more, and the command holds the namespace's history. The command of 0.4.0 still fails there.
