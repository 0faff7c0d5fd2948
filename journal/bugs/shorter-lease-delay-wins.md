# A lease delay could be too short, and nothing lengthened it

## Found by

An independent test of [the lease mechanisms](../lease-mechanisms-test.md), by a model.

## Symptom

Of two concurrent `accept-loss` commands, that with 13 s won, and that with 20 s failed. No command could state over 7 days, although an etcd lease can last 49. Holders overlap if the delay is below a lost lease's TTL.

## Cause

The delay is part of the epoch that the first command begins.

## Fix

The second command waits for the partition, and extends the delay in its log. The owner refuses that once the delay has ended, since it may have granted leases, and the command then fails as before. The limit is 49 days.

**Open:** a delay that the operator states too low. The TTL of a lost lease is only in the lost writes, so two clusters that have lost a lease of 1 s and one of 49 days look alike.
Only a delay of 49 days is right for both. [The journal](../recovery-floor-and-delay.md#the-delays-length) has the bounds that a cluster could record, and why each fails.

## Test

`TestSecondAcceptLossExtendsTheLeaseDelayUntilItHasEnded` and `TestLeaseDelayOfAnAcceptedLossIsExtendedOnlyWhileItLasts`. `TestLostLeaseOutlastsNoStatedDelay` is an expected failure.
