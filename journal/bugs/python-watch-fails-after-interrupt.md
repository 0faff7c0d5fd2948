# A Python watch raised `ValueError` after an interrupted `next`

## Found by

An independent test of the clients, by a model.

## Symptom

After a program had caught a signal handler's exception from `next(watch)`, the following `next` raised grpcio's `ValueError`. 0.2.0 does the same.

## Cause

The watch kept its gRPC call, which still had a pending receive.

## Fix

Any exception during the wait cancels the call. The following `next` resumes from the cursor. An election's observer shares the code.

## Test

`test_watch_continues_after_an_interrupted_next`

## Cost

A new call after each interruption. Like any resumption, it raises `HistoryLostError` if the cursor has left the history.
