# A lagging HTTP or gRPC watch got `HISTORY_LOST` too early

## Found by

`TestEventsOfStalledPrefixWatchesAreCounted`, which failed in 8 of 24 runs beside load.

## Symptom

A watcher that lagged by a few MiB lost its history, although its events fitted the owners' budgets.

## Cause

- A [discarded response](stalled-prefix-watches-exhaust-memory.md) left its partition's cursor where the poll had begun to wait. Other
  keys' events since then could have left the history.
- For up to a second, a new copy had a history of 1 MiB instead of its share of the node's.
- The test put 7.2 MB into one partition, whose history holds 6 MiB.

## Fix

A discarded response advances the cursor to just before its first event. A copy gets its share when it is created. The test spreads
the same 24 values evenly.

## Test

`TestDeferredStreamNeedsNoHistoryBeforeItsDiscardedEvents`, `TestNewCopyHasItsShareOfTheHistory`.

## Cost

None.
