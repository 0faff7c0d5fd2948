# `accept-loss` skipped the sessions of a partition in a failover

## Found by

An independent test of sessions on real processes, by a model.

## Symptom

The command exited with 0, and the holder of a lost attached lease kept its valid handle. Once the lease delay ends, the key would have had two holders.

## Cause

The command revokes all sessions, but must not wait for other lost partitions. So it skipped every partition that was not serving when it listed them, and printed a warning.
That includes a failover or a step of a repair, and those are frequent after two nodes have been declared lost. A session outlives them.

## Fix

The controller tells which partitions are lost. Those renew no session before their own `accept-loss`. The command polls the others, revokes the sessions of each once it serves, and fails at its timeout.

My first fix listed the partitions once, and then sent requests to those that were unavailable but not lost. One run in eight blocked. My explanation is that a partition counts as lost only
after its nodes have reported their empty disks. With polling, 25 of 25 runs passed.

## Test

`TestAcceptedLossRevokesASessionWhosePartitionIsBrieflyUnavailable`.

## Cost

With another partition that waits for an absent node, the command takes `--timeout` longer, and exits with 1 although the loss is accepted.
