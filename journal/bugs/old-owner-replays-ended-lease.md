# In a mixed cluster, a repeated acquisition succeeds for a lease that another holds

## Found by

An independent test of the operator's tools, by a model.

## Symptom

An upgraded gateway answered a repetition with the old token and a full `valid_ms`, while another worker held the lease. The key's owner ran
0.1.0.

## Cause

Such an owner replays the stored response without looking at the lease. The current client passed it on as if the TTL had restarted.

## Fix

Before a write that starts a TTL under an idempotency key, the client probes an owner that has sent no greeting, or is behind a relay. A success whose version the
probe had already seen is a replay. The client then renews the lease, and reports `LEASE_LOST` if it has ended.

No greeting tells the release of an owner behind a relay. So the client first reads the lease with its times, which only later releases
report. Such an owner has restarted the TTL itself, and gets no renewal. If another epoch answers the read, or none does, the client repeats the write.
If the read is rejected, the write is unknown.

## Test

`TestReplayedAcquisitionOfAnOldOwnerIsConfirmedByARenewal`, `TestReplayedAcquisitionOfAnOldOwnerIsConfirmedThroughARelay`,
`TestRelayedReplayIsNotRenewedWithoutEvidenceOfAnOldOwner` and `TestRelayedReplayWhoseReadIsRejectedIsUnknown`.

## Cost

One probe for each such write to an owner of 0.1.0, through a relay, or on a new connection, and one read for each replay.

## What failed

Rejected on paper: a renewal after every such write, which would change the version that a first call returns; and a read, which cannot tell
the remaining TTL on 0.1.0.

At first the client also renewed if another epoch answered the read. An independent test of that, by a model, found that a repetition during
a handover then returned an outdated version, so that the holder's next conditional write failed.
