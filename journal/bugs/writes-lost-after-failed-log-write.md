# Every write after a failed log write was lost at the next mount

## Found by

The project's review of its storage assumptions suspected it. An independent review, by a model, reproduced it on ext4 with `O_DIRECT` rejected.

## Symptom

Each of three disks in turn failed one write, and its node restarted. After a clean stop and a remount, all 30 later acknowledged writes were gone, versions fell from 35 to 5, and `status` was healthy.

## Cause

Linux marks a page clean when its write fails. Without `O_DIRECT`, recovery read the failed frame from the page cache and continued the log behind it, so the disk had a hole at which the next recovery cut the log. Separately, only the process that created a data directory synced its parent, so a directory from `mkdir -p` could vanish in a power loss.

## Fix

`OpenDirect` always evicts the file's pages with `posix_fadvise`, since a file system can also accept `O_DIRECT` and still buffer. Recovery syncs each segment first, so no page is dirty. `OpenDirectory` syncs every ancestor on the same file system.

Rewriting the last frame at recovery would not need Linux, but a power loss during that write could tear an acknowledged frame.

## Test

`TestOpenDirectLeavesNoCachedPage` and `TestOpenDirectorySyncsTheAncestorsOfAnExistingDirectory`. The failed write itself needs root and a loop device, so no test of the repository injects it into a real file system.

## Cost

One system call for each opened segment, and a directory sync for each ancestor at a start. Systems other than Linux keep the fault.
