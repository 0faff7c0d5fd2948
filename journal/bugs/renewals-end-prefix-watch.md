# Renewals of other keys end a prefix watch

## Found by

Independent tests of the store and of the Go client, by a model.

## Symptom

After a failover, watches of 2,000 plain keys ended with `HISTORY_LOST`, while another prefix had 10,000 renewals a second.

## Cause

To prove that a prefix had no renewal, the owner read at most 32 of its records. Otherwise it needed the history of renewals, which was
shorter than the cursor's age.

## Fix

The table keeps a second ordered index, of the leases only. Plain keys no longer count, and the owner reads up to 8,192 leases before it
gives a watch up.

## Test

`TestRenewalsOfOtherKeysDoNotEndTheWatchOfALargePrefix`.

## Cost

6 bytes for each lease, and a second index update when it starts and ends.
