# `lock` killed unrelated processes that had reused a PID

## Found by

An independent test, by a model, of [the kill with one system call](../lock-kill-switch.md).

## Symptom

A command had 300 busy workers on two cores, and 1,000 that exited. Another program of the same user made the PIDs wrap at 32,768. In three runs, 9, 3 and 6 of its about 4,000 processes died of SIGKILL when the command ended.

## Cause

The periodic scan listed PIDs, and bound them with `F_SETOWN` seconds later on a busy machine, without checking that they were still descendants. The traversal for signals had the same gap before `kill`.

## Fix

Both follow the parents of a PID up to their own process before they use it. Verified ancestors are cached by PID and start time, so a deep tree stays linear.
A signal goes through a pidfd that is opened before the check. `F_SETOWN` takes no pidfd, so the scan checks before and after it, and clears a wrong owner.
A wrong kill now needs a reuse between the first check and `F_SETOWN`, and the kill before the second check. A PID that the filter reports is not checked, because its process waits for the response.

Each listed process costs two or three more reads of `/proc/PID/stat`, which we have not timed. The check first [skipped the descendants that `hidepid` hides](lock-skips-hidden-descendant.md).

## Test

`TestReusedPIDIsNotSignalled` and `TestReusedPIDIsNotGuarded` list an unrelated process as a child. Both fail without the check.
