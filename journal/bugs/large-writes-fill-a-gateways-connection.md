# Concurrent large writes take a gateway beyond its memory bound

## Found by

A search for the cause of [the same symptom in the etcd listener](concurrent-etcd-reads-exceed-memory-bound.md), by a model.

## Symptom

500 gRPC clients that each put 1 MB took their node to 1,168 and 1,239 MiB, against a bound of 1,056 MiB. A heap profile had 452 MB in the outbox of the gateway's client.

## Cause

The pool of calls admits 256 MiB of requests, and counts each once. The client copied all of them into the buffer of the owner's connection, which grows by doubling.

## Fix

At most 32 MiB of writes above 16 KiB are in flight. A write returns its share after 1 s, so that an unavailable partition delays the large writes of others only briefly.
One that has waited for 5 s gets `OVERLOADED`. The same load then peaked at 958 MiB, in one run.

The other loads of 500 clients were within the bound before:

| Call | gRPC, MiB | HTTP, MiB |
|---|---|---|
| Put of 1 MB | See above | 754 |
| Transaction that reads 4 MB | 258 | 285 |
| The same with a write | 313 | 394 |
| `BatchGet` of 16 MB | 360 | 345 |
| `List` of large values | 573 | 630 |

`Pipeline` was not measured. Large writes to an owner that does not read its socket can still all reach the outbox, at 32 MiB a second.

## Test

`TestFewLargeWritesAreInFlight`, `TestLargeWritesOfAnUnavailablePartitionDelayOthersBriefly`

## Cost

One gateway sends at most 32 MiB of large writes in each round trip. Beside a flood of large writes to an unavailable partition, other large writes wait, or are rejected.
