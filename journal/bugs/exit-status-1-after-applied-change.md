# Exit status 1, "certainly not applied", followed applied changes

## Found by

An independent test of the command line, by a model.

## Symptom

A complete `restore` or `partition split` exited 1 if its output was full. An interrupted `import` exited 1 after thousands of writes. A `put` into a closed pipe applied, and died of SIGPIPE.

## Cause

Administrative commands printed their results as reads do. Commands of many writes returned the status of the first write that failed. The Go runtime ends a process whose standard output is a closed pipe.

## Fix

Every changing command prints through `printWriteResult`, which catches SIGPIPE. `import` and `restore` exit 5 once any write may have applied. So do a drain that was cancelled midway and a move that another change has superseded,
and `controller remove --lost` once a member may have stored its declaration.

## Test

`TestChangeWhoseResultIsLostExitsWith5`, `TestWriteIntoAClosedPipeExitsWith5`, `TestInterruptedImportExitsWith5`, `TestRejectionAfterAStoredDeclarationIsUnfinished` and `TestInterruptedRestoreContinuesWithTheSameBackupOnly`.

## Cost

None.
