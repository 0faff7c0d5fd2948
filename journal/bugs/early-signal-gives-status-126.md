# A signal during the start of `lock` gave status 126

## Found by

An independent test of the command line, by a model.

## Symptom

2 of 600 runs whose process group got SIGTERM exited with 126 instead of 143.

## Cause

The signal monitor and the supervisor are in the caller's group from their fork until `setpgid`. A signal in that interval kills them, which counted as a failure to start the command.

## Fix

If either dies of a forwarded signal, the status is that of the signal. Both catch those signals before the command starts, so it has not run.

## Test

`TestGroupSignalThatKillsAStartingSubprocessSetsTheStatus`.

## Cost

None.
