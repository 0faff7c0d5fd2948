# A Python handle outlived answers that showed its loss

## Found by

The project's own tests for a transaction, and an independent test of the Python package, by a model, for the rest.

## Symptom

After a revocation, a handle stayed valid through `list_leases`, a failed `if_version`, `delete_prefix`, a rejected transaction and its client's own `revoke_leases`.

## Cause

Only answers with a version or a token were examined.

## Fix

A list, a history or a bulk call ends the handles that preceded it and that it shows absent. A rejection that names no token is followed by a read
of the keys that the client holds, because it can also concern a valid lease.

## Test

`test_answer_that_shows_loss_ends_handle` and `test_bulk_calls_end_only_the_handles_whose_loss_they_show`.

## Cost

One more read after such a rejection.
