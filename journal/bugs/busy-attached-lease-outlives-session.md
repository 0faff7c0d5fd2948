# A frequently written attached lease outlived its session

## Found by

An independent test, by a model.

## Symptom

A holder put its attached lease with the lease's token every 20 ms. Over 1,000 puts succeeded in the 25 s after the session's end, and a contender got `LEASE_HELD`.
No two holders overlapped. Release 0.4.0 has the bug too.

## Cause

Each write or renewal set the record's deadline to the present, and the owner examines a record only 100 ms after its deadline. So it never asked about the session.
The owner also skipped a record with a pending write, which concurrent writers can have at all times.

## Fix

A write that keeps the session keeps the deadline, also a suspended one, and a renewal leaves it alone. If such a write is pending, the owner examines the pending record.
Deadlines are not replicated, so no format changes. A write of an attached record decodes the old record once more; other writes do not.

## Test

`TestFrequentlyWrittenRecordsEndWithTheirSession`, with puts and renewals, committed and pending.
