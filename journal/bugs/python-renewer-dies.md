# One failed thread start ended the Python renewer

## Found by

An independent test of the gateway and the Python package, by a model.

## Symptom

After a moment at the process's task limit, no lease was renewed again, no loss callback ran, and `wait_until_ended` never returned.

## Cause

grpcio starts a thread for a future. Its `RuntimeError` ended the renewer's thread, which also signalled every deadline.

## Fix

Batches are blocking calls in a pool whose first thread starts with the first lease, and callbacks have such a thread too. Any exception in a batch
leads to a retry. `wait_until_ended` watches the deadline itself. A watch that cannot start grpcio's thread raises, and its channel is replaced.

## Test

`test_lease_is_renewed_and_its_loss_signalled_while_no_thread_can_start` and `test_watch_works_after_a_thread_could_not_start`.

## Cost

One thread for each batch in flight. A replaced channel is never freed.

## What failed

Keeping the replaced channel in a list hung the garbage collector: its destructor waits for the thread that never started.
