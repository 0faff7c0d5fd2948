# Telling an abandoned HTTP or gRPC write from a new one

Both protocols carry a relative timeout, and cancel behind the request in the same TCP stream. After a network cut, an expired request looks new.

The first design waited for the end of a backlog after each silence. It was patched four times, because a silence is the wrong evidence: an idle
connection has one, and a slow backlog has none.

## The rule

A probe that was sent at time T, once answered, proves two things. Every cancellation from before T has arrived, and every request behind the answer was sent after T.

A write starts only if T is recent. If the second fact shows that its timeout has not passed, T may be a second older, so a steady writer never waits.
The limit grows during a wait, so that a path whose every answer is slow still serves writes. [The manual](../docs/guide/http-and-grpc.md#retries) has the values.

| Protocol | Probe | Exception |
|---|---|---|
| gRPC | A ping | At a full socket, gRPC's C core writes an answer before its queued cancellations. An answer behind 8 KiB therefore confirms only the previous ping. |
| HTTP/1 | Any output. A closed socket answers with a reset, and an open one with an acknowledgement. Every response starts with `HTTP/1.`, which gives seven probes that no client can tell from a slow response. | A full window takes no probe, but only an open socket advertises one. Without this case, 3,000 pipelined writes of a client that read only after its last send deadlocked. |
| `Pipeline` | Periodic pings | A message has no cancellation, so only the second fact helps. It applies only after a retransmission timeout, because [a blocking client answers late](bugs/blocking-pipeline-client-loses-its-lease.md). |

The node serves no HTTP/2 other than gRPC.

## What no rule can do

- **Start the first write after an idle period at once.** Its retransmission after a cut has the same bytes, and a new TCP timestamp. One segment leaves no gap
  for the kernel to count. Only probes during the idle period tell the two apart. HTTP/1 permits none, and for gRPC they would cost tens of pings a second on every idle connection.
- **See a cancellation that is younger than half a round trip.** Nor can any cancellation stop a write that has started. The second of tolerance for early cancellations is a choice:
  without it, most writes would take another round trip.

## Rejected without a trial

- An interim response as the HTTP probe: some clients and proxies take it for the final one, and HTTP/1.0 has none.
- TCP keepalives: a closed socket that still retransmits acknowledges them too.

## Outcome

Release 0.4.0 deleted these probes. [Write permits](write-permits.md) replace them.
