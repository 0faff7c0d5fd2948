# The test of `bench` measured no answer

## Found by

`.ci/run race` on a busy machine, once.

## Symptom

`TestBenchInSeveralProcessesRecordsAHistoryThatPassesCheck` got an `ops_per_second` of 0, although no call failed.

## Cause

That figure counts the answers within the measured time, which was 1 s. A node of the same run took 2.5 s to start, so a stall of the shared disk
probably covered that second. The run's latencies were not kept.

## Fix

The test measures for 5 s. Its assertions are the same, and none of them bounds a latency.

## Cost

The test takes 4 s longer.
