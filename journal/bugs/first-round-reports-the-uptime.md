# An event loop's first round reported the uptime as queue delay

## Found by

A failure of `TestDatagramSessionEndsWithItsCertificate` on a busy machine: no session was offered.

## Symptom

A connection that was added before its loop's first round got no UDP session, and its requests counted as late.

## Cause

The time of the previous poll was still 0, which is the start of the process. That this caused the test's failure is inferred.

## Fix

It starts as the time at which the loop is created.

## Test

`TestQueueDelayExcludesTheTimeBeforeThePoller`

## Cost

None.
