# A slow Python loss callback cost the other leases

## Found by

An independent test of the gateway and the Python package, by a model.

## Symptom

After the main thread had returned, a callback of 10 s stopped all renewals.

## Cause

`ThreadPoolExecutor` then rejects work, so the callback ran on the thread that had found the loss.

## Fix

Callbacks run on a daemon thread with a queue. The interpreter's exit waits for those that are due.

## Test

`test_callback_has_its_own_thread_after_the_main_thread_returns`

## Cost

None.
