# Python rejected a forked child although its parent had closed its client

## Found by

An independent test of the clients and connectors, by a model.

## Symptom

`with Client(): ...` followed by a `multiprocessing` pool raised `ClosedError` in each worker. It worked in 0.2.0.

## Cause

The check for a fork counted every client that the parent had ever created.

## Fix

If all clients are closed, a fork collects garbage and waits until the native threads that have started since the first client have ended.
gRPC has then shut down, and the child can start it again.

## Test

`test_child_can_create_a_client_after_the_parent_has_closed_its_own`

## Cost

If such a thread remains, each fork waits for 5 s and the child is still rejected. It is also rejected without `/proc`.
That includes another library's thread, so `test_unrelated_native_thread_does_not_prevent_a_client_after_a_fork` is an expected failure.

## What failed

Trusting `close` alone. grpcio 1.71 runs until the garbage collector has freed its objects, and every child hung.
A wait of 2 s rejected half the children on grpcio 1.51, whose connection attempts outlast their channel by 3 s.
Recognizing gRPC's threads by name was rejected without a trial: a missed name would turn the error into a hang.
