# Stalled prefix watchers exhaust a node's memory

## Found by

An independent test of rights, tenants and limits, by a model.

## Symptom

170 gRPC prefix watchers on 512 partitions stopped reading. After 14 MB of puts their node crashed, while it counted 31 MiB of buffers.

## Cause

While a send blocked, the node's client kept a response from every partition for each watch, and nothing counted those.

## Fix

A watch with a `client.Proxy` counts its events like unread responses, until they are sent. Beyond 4 MiB, or without a buffer, it discards
a response and keeps that partition's position. Such partitions poll again in turn, as events are taken. A timer keeps an
unavailable one from holding up the others. Observers of an election count their events too.

## Test

`TestEventsOfStalledPrefixWatchesAreCounted`, `TestStalledProxyWatchKeepsFewEventsAndMissesNone`,
`TestUnavailablePartitionsDelayNoDeferredStreamForLong`.

## Cost

An HTTP or gRPC watcher that lags by more than 4 MiB makes its node read some events twice, and depends on the history for longer.
