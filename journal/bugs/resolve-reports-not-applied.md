# `Resolve` reported "not applied" for an applied write

## Found by

An independent test of the Go client, by a model.

## Symptom

The manual's example passed the write's expired context to `Resolve`, and got `ErrUnavailable` without `ErrUnknown`. So did a
`Resolve` beyond `MaxPendingRequests`.

## Cause

The client ended such calls before the session had marked them as in doubt.

## Fix

Every call's end passes `IncludeEarlierCalls`, which makes each failure of a RESOLVE unknown unless it is the owner's outcome. The
example uses a live context.

## Test

`TestUnsentResolveIsUnknown`

## Cost

None.
