# A controller leader with a slow disk yielded although every majority needed it

## Found by

An independent test of the core, by a model.

## Symptom

With one member down and writes of 1.9 s, a failover took over 19 s.

## Cause

The leader yielded after 500 ms, and the election waited for the same disk.

## Fix

If the other active voters are no majority, it yields only after 4 s. The longest wait is then 10.3 s, about five such writes, and no lease ends.

A leader cannot tell a dead voter from one that only its follower reaches, so at first it always yielded in the end. Now a follower of a leader that reports a stall probes the other voters, and says if it hears no majority.
The leader then stays. A follower of 0.4.0 says nothing, so the leader yields to it as before.

## Test

`TestSlowLeaderStaysIfEveryMajorityNeedsIt`. `TestLeaderWhoseWritesTakeSeveralSecondsStaysIfEveryMajorityNeedsIt` and `TestStalledLeaderYieldsToAFollowerThatReachesAnotherVoter` cover longer stalls.

## Cost

A stalled leader that is also cut from a voter yields 3.75 s later.

## What failed

A timeout of 2 s changed nothing on real processes: the age of a write includes its wait for the previous one.
