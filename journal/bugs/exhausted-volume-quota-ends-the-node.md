# A volume that was full by its quota ended the node

## Found by

An independent test of 0.4.0, by a model.

## Symptom

On a btrfs subvolume with a limit, the node exited with "disk quota exceeded", and again at each restart.

## Cause

Six places compared an error with `ENOSPC`. A user's, project's or volume's quota gives `EDQUOT`.

## Fix

All of them call `vfs.IsNoSpace`, which accepts both.

## Test

`TestExhaustedVolumeQuotaEndsNoProcess`. In the original case no node exits.
