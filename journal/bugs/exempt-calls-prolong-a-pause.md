# A gateway's other calls prolonged the pause of its lists without end

## Found by

The audit on real processes, on an overloaded machine: in each of three runs, a list through a gateway waited for over 10 s.
I first blamed the machine. In the third run, the same gateway answered its other calls within 30 ms meanwhile.

## Symptom

An HTTP or gRPC list failed at its timeout with "the key's owner is overloaded", long after any overload.

## Cause

A gateway's calls on keys return overloads to their callers, so they obey no `retry_after_ms`, and their responses change no pause. Its lists share the client, and do obey it.
Once a list's response had asked for a pause, each attempt of the other calls started a further one of over a second. No list could leave, so no response ended the pause.

## Fix

Such an attempt starts no pause. The cause is an inference from the code and the test, since the audit's record does not show pauses.

## Test

`TestCallsThatReturnOverloadProlongNoPause`
