# Reads: a confirmation for each batch, or a lease

## Problem

Three quarters of the main job are reads, and each must be linearizable. An owner that was paused, and replaced meanwhile, wakes up
believing that it still owns its partitions. If it answers from memory, a scheduler sees a holder that has lost its lease.

## Options

1. **Trust a local flag.** Free, and wrong after any pause. Not built, except as the planted bug `skip-read-confirmation`.
2. **Log each read.** Correct, but a read then waits for two disks. Not built.
3. **Confirm with one replica.** The owner answers once a `current` replica says, in reply to a message sent after the read arrived,
   that it has promised no later epoch. Every seal includes that replica or the owner. It needs no clock and no disk.
4. **An owner lease.** A replica that has confirmed answers no seal for 400 ms, and the owner answers alone for 360 ms. It is wrong
   if the owner's monotonic clock stops during a pause, as it can in a frozen VM.

## Measurements

Options 3 and 4 are both built; `--unsafe-read-leases` selects 4. Commit e2b531f, `bench/run --rates 200000 -- --duration 6s`,
alternating, three runs each:

| | Read p50, ms | Read p99, ms | Renewal p99, ms | Server CPU, µs/op |
|---|---|---|---|---|
| Confirmed | 2.79, 1.94, 1.97 | 9.4, 6.4, 6.0 | 14.4, 9.5, 9.2 | 42.3, 42.7, 43.1 |
| Leases | 1.35, 1.06, 0.93 | 7.1, 5.4, 4.3 | 13.3, 9.6, 8.0 | 41.7, 41.9, 42.2 |

## Choice

Confirmation is the default. Leases halve a read's median, but save only 2% of the CPU, and leave the renewals' p99, which limits
the rate, nearly unchanged. They also add up to 400 ms to the failover of a killed owner.

We had expected a larger saving. The reason that there is none: nearly every turn of a node already sends an append to both
replicas, and the confirmation is a few bytes in that message.

## Details that matter

- A read is evaluated when it arrives, against the log's tail, and only its encoded response waits. Evaluating it after the
  confirmation would need a copy of the request, and a second lookup for a failed condition.
- Each message to a peer has a round number. A read records the next one, and a confirmation of that round or a later one releases
  it. So there is no state for each read on the replica, and a lost message needs no special case.
- A partition has two queues of responses. Reads that depend on no pending entry would otherwise wait behind writes for a disk.
- The confirmation goes to both replicas. Asking one would halve the messages of a read-only load, but needs a hedge for a slow
  replica. Not measured.
