# A Python watch skipped events after an interrupted `next`

## Found by

An independent test of the Python client, by a model.

## Symptom

If a signal handler raised an exception while `next(watch)` decoded a response, the watch continued without that response's events, and reported no error. An election's observer missed a state.

## Cause

Only an exception during the wait cancelled the call. A later one dropped the response and kept the call, whose next response advanced the cursor.

## Fix

A flag is set before the wait, and cleared together with the storing of the events and the cursor. If a receive finds it set, it starts a new call from the cursor.
This needs no exception handler, which a signal could interrupt too. `next` also makes no call between the removal of an event from its queue and the return.

## Test

`test_watch_skips_no_event_after_interrupted_decoding`, `test_observer_reports_the_state_after_interrupted_decoding`

## Cost

A new call after each interruption. The package cannot protect an event that it has returned: a handler can still raise before the caller has stored it.
