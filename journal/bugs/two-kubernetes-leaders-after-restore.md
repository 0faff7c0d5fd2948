# Two Kubernetes leaders ran after a restore

## Found by

An independent test of backup and restore, by a model.

## Symptom

The leadership changed after the backup, and the leader did not reach the new cluster. The candidate that the restored record
named led at once, beside it for up to 10.6 s, during the lease delay.

## Cause

The election record is a plain key, and the lease delay rejected only acquisitions.

## Fix

The adapter sets `starts_term` on each write that does not renew a valid term, and the lease delay rejects those. The default
delay knows only the backup's TTLs, so the record also names its cluster: a candidate that reads one of another cluster waits for
a whole lease duration, whoever it names.

## Test

`TestLeaseDelayHoldsBackAWriteThatStartsATerm`, `TestOnlyARenewalWithinTheDeadlinePassesTheLeaseDelay`,
`TestRecordOfAnotherClusterIsNotTakenOverEarly`

## Cost

A request field, which is omitted for earlier nodes, and a field in the record, which earlier adapters ignore. No election starts during
the lease delay.
