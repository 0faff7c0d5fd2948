# Each reset of a shared link leaked a descriptor

## Found by

An independent test of the recovery commands, by a model.

## Symptom

A firewall reset the links among 16 nodes every 1.5 s. With an open-file limit of 768, a node exited after about 65 resets.

## Cause

After a failure the accepting side dialed a connection of its own, but its link still counted as accepted. The next shared connection therefore detached that connection without ending it.

## Fix

A failed link no longer counts as accepted.

## Test

`TestBothServersReportTheEndOfASharedConnectionAndRedial`.

## Cost

None.
