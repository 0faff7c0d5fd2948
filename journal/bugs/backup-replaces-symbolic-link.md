# `backup` replaced a symbolic link, and left its target old

## Found by

An independent test of the command line, by a model.

## Symptom

`backup` to a link or to `/dev/stdout` exited 0. The link became a file, and the volume behind it kept the old backup. `backup -` made a file named `-`.

## Cause

The check of the path followed links, and the final rename did not.

## Fix

The path is resolved first, so the temporary file and the rename are in the target's directory. A link without a target, as to a volume that is not mounted, is rejected, and so is `-`.

## Test

`TestBackupToASymbolicLinkReplacesItsTarget`.

## Cost

None.
