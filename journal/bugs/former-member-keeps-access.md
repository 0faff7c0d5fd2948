# A former member kept its access for 49 hours

## Found by

[A review of tickets](../ticket-review.md), by a model.

## Symptom

Whoever had held a member's certificate could act as any client for up to 49 hours after its expiry. The replacement of the authority ended that only while the controller had a leader,
and a node that was paused throughout made the old key valid again. A key from a node's memory also decrypted a day of recorded traffic.

## Cause

A cluster key lasted for 25 hours, and a connection with a forged TLS session for 24 more. Only the controller's leader created keys, and a key ends only with a successor.

## Fix

From cluster version 5, a key is created every 3 minutes and ends within 15. The nodes create the keys while the controller does not. TLS sessions are no longer resumed.
[The design](../short-lived-keys.md) has the options and the costs.

## Test

`TestFormerMembersKeyEndsWithinMinutesAndCostsNoLease` in the simulator, with and without a controller. `TestShortLivedKeyOutlastsItsTicketsAndEndsWithinMinutes`,
`TestReturnedOrPlantedKeyEndsWithinMinutes` and `TestUpgradeEndsTheLongLivedTicketsGradually` for the keyring.
