# Concurrent etcd reads exceed their listener's memory bound

## Found by

An independent test, by a model, which ran the earlier triggers of [nested ranges](nested-ranges-crash-owners.md) concurrently.

## Symptom

Ten clients that listed 80 MiB over JSON took their listener to 1,285 MiB, and 500 with a nested transaction to 2,682 MiB. The bound was 1,056 MiB.
Some connections closed without a response, and with 500 clients every call timed out. gRPC had the same symptoms.

## Cause

1. The pages were released from the buffers before the response was encoded, and JSON was counted only afterwards, by closing other connections. protojson allocates five times its output.
2. Requests and pages counted by their encoded size. A decoded range takes over 300 bytes for its 15, and a listed key about 270 more than its encoding.
3. Paged calls waited in order until their timeouts, so in a long queue each started too late.

## Fix

- Pages count, with 272 bytes for each key, until their JSON is written or gRPC's encoding has replaced them. That JSON is encoded in parts while it is written.
  A stream's response stays one write, because some clients parse each HTTP chunk by itself.
- A request's nested messages are counted before they are decoded, at 256 bytes each.
- Only one call of a namespace grows beyond a sixteenth of the buffers at a time, and a page waits for room.
- A queued read gets "too many requests" while it could still finish.

Each figure is one run of 8 s with three nodes. The runs before had two cores, and those after had four, so the counts of successes do not compare.

| Load | Peak before, MiB | Peak after, MiB | Successes before | Successes after |
|---|---|---|---|---|
| JSON, 10 clients list 80 MiB | 1,102 | 386 | 3 of 44 | 21 of 22 |
| JSON, 10 clients list 500,000 small keys | 2,248 | 550 | 6 of 16 | 7 of 19 |
| gRPC, the same | 1,103 | 590 | 22 of 22 | 20 of 23 |
| gRPC, 100 clients list 80 MiB | 654 | 596 | 20 of 168 | 60 of 137 |
| gRPC, 500 clients send 4,032 nested ranges | 2,102 | 784 | 0 of 500 | 58 of 3,788 |

On two cores, 15 JSON watchers with `prev_kv` got a deletion of 200 MB after 14 s instead of 26 s. 150 got all events after 177 s, with a peak of 536 MiB.

## What failed

| Attempt | Result |
|---|---|
| Count the keys, and reject a call at the first page without room | The calls rejected each other: 3 of 56 gRPC lists of small keys succeeded. |
| Keep the slot of a paged call until its response is written | On paper: four clients that do not read would block all lists of their namespace. |
| Count all overhead of one call | On paper: a list of 600,000 small keys would always fail. So the overhead counts only up to three eighths of the buffers. |

## Test

`unary_memory_test.go` in `internal/daemon/etcdapi`, above all `TestUnreadRangesStayWithinTheBuffers` and `TestWaitingTransactionsAreChargedForTheirOperations`.

## Cost

A namespace has about 1,000 transactions of 128 operations in progress at a listener, instead of up to 8,192. Its lists above 16 MiB run one at a time.
In a long queue, some calls still end with a timeout after 7 s.
