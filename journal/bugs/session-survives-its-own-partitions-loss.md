# A session in a lost partition could be renewed after the accepted loss

## Found by

An independent review of the order in which `accept-loss` revokes sessions, and then a test on real processes.

## Symptom

An attached lease had two holders: the next one, and a program that renewed its session after the lease delay.

## Cause

`accept-loss` had come to revoke the sessions before the loss, and so could no longer reach those in a lost partition. It relied on their expiry during the lease delay.
But a copy that restarts begins full TTLs, while the delay continues from a checkpoint. A session therefore outlasted a delay that covered its TTL.
A handle of the Go client has ended by then. An HTTP or gRPC holder, or a script, gets a successful renewal, which otherwise proves that all its attached leases are valid.

## Fix

[One rule](../sessions-and-accepted-loss.md) has since replaced the following two, and the first test below.

The owner rejects the renewal of a session whose token is below the partition's last version jump, and the replay of its opening. That version was already in the snapshots.
A second revocation after the loss would have failed again whenever the command is interrupted.

The session can also be in another lost partition, whose disks return later, so that it serves with no accepted loss. The controller therefore marks every other lost partition
before it accepts a loss, and the next epoch of a marked one starts with a jump of one version. A rollback of the controller can lose that mark.

| Rejected for that case, on paper | Reason |
|---|---|
| Accept no loss while another partition is lost | Two lost partitions would block each other. |
| Publish the time of the last loss, and renew no older session | A node whose clock is slow would end new sessions. |
| Publish a count of losses, which each partition records with its version | It would replace the command's revocation too, but needs new replicated state, and an owner that does not hear the controller would go on renewing. |

## Test

`TestSessionThatSurvivesAnAcceptedLossIsNeverRenewed`, `TestAcceptedLossEndsASessionInTheRemainingCopy`, `TestAcceptedLossEndsASessionWhoseLostPartitionReturns`
