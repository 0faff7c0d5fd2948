# The Java client repeats a large put on a slow link

## Found by

An independent test of the native clients, by a model.

## Symptom

The put ends as unknown, after several times its size has been sent.
Trigger: One request takes about 2 s to upload, as 1 MB does at 4 Mbit/s.

## Cause

The ping waits behind the request, so the client suspects the owner and resends through a relay. It then ignores the first attempt's success.

## Fix

**Open.** Proposed: Accept the success of an earlier attempt, and suspect no connection whose unsent bytes are draining.

## Test

`KnownIssuesTest.largePutOnASlowLinkIsSentOnce` is an expected failure.
