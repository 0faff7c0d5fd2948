# The Java client repeats a large put on a slow link

## Found by

An independent test of the native clients, by a model.

## Symptom

The put ends as unknown, after several times its size has been sent.
Trigger: One request takes about 2 s to upload, as 1 MB does at 4 Mbit/s.

## Cause

The ping waits behind the request, so the client suspects the owner and resends through a relay. It then ignores the first attempt's success.

## Fix

1. The success of any attempt ends a call.
2. The JDK does not show how much of a socket's buffer is unsent. So a request of 16 KiB or more gets the time that 80 KiB a second would need, up to 13 s, before it goes to a relay or its connection is replaced.

The cost: if only this client's path to the owner fails during a put of 1 MB, that put waits for 12 s before it takes a relay. A failover still moves it at once, and other calls do not wait.

## Test

`PathTest.largePutOnASlowLinkIsSentOnce`
