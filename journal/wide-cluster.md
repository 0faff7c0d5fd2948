# The speed of a wide cluster

This continues [pacing.md](pacing.md) and [peer-packets.md](peer-packets.md). [roofline.md](roofline.md) has the limits.

## Problem

Twelve nodes with one core each carried 219,000 to 268,000 ops/s within 25 ms. Their cores were busy from under half of that rate on.
A profile of six such nodes at 33,000 ops/s each showed why:

| Part | Share of the core |
|---|---|
| Clients' packets: sending, receiving, sessions | 37% |
| Iterations: evaluation, replication, apply | 24% |
| Writes to four peers, and reads from them | 13% |
| Log writes and other disk jobs | 11% |
| Context switches, 15,000 a second | 7%, partly within the other rows |
| The Go runtime's monitor thread | 3% |

The node had two event loops and a log thread on its core. Each loop slept and woke by itself, and the members' loop wrote to every peer up to 4,000 times a second.
A request waited for the kernel to switch between them at each stage.

## The changes

1. **One thread on one core.** The clients' loop and the members' loop keep their own queues, and share a thread, an epoll instance and a round.
   The round reads the members last, so that their messages are the freshest when the shard runs.
2. **The round's interval follows its fixed cost.** It grows with the number of busy links, to 1.75 ms with eight peers. With two peers it is 250 µs as before.
3. **The log thread passes the Go scheduler every 8 ms.** The monitor thread takes the processor of a goroutine that has not done so for 10 ms, and then polls
   50 times at 20 µs. That lowered the monitor's context switches from 2.7% of the core to 0.35%.
4. **A client holds up to four reads for longer,** at most 8 ms, once the queue delay exceeds 1 ms. A read has fewer hops than a renewal, so it has latency to spare,
   and a millisecond of holding saves more than a millisecond of a round, which a request waits for four times.
5. **A node answers a packet with one packet.** Different peers confirm the reads of one packet in different rounds, which had split its responses.
6. **A client releases held requests whenever it runs.** With a timer for each link, the p99 of a hold of 8 ms was 14 ms.
