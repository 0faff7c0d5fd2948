# The cost of each interface

`go run ./bench/features interfaces throughput` times every operation through the Go client, gRPC, HTTP and the command line.
The machine is a 32-core AMD EPYC KVM guest, on which a page fault costs about 10 µs and the wake-up of a thread tens of microseconds.
Gains are medians of single runs of 1.5 s, or of 40 commands, on 27 cores beside other work and with the data in memory.

## Floors

| | Floor | epochkv |
|---|---|---|
| A lone gRPC read | 0.30 ms to a bare gRPC server, and 0.30 ms for the native read behind it | 0.70 ms |
| A lone HTTP read | 0.22 ms to a bare `net/http` server, and 0.30 ms | 0.66 ms |
| 256 callers on one gRPC connection | 82,000 to 84,000 calls/s from a bare server, at 48 µs each | 67,000 to 75,000 at 108 µs |
| 256 HTTP connections | 92,000 to 95,000 calls/s, at 77 µs each | 71,000 to 80,000 at 135 µs |
| A put of 1 MiB, on the disk | 2.0 ms for three simultaneous durable writes, and two transfers of about 1 ms | 5.0 to 5.6 ms in a steady run |
| A command | 3.1 ms for an empty Go program; 8.8 ms for one that holds only the client and reads a key | 12 ms |

For small values the gateway is within a quarter of its libraries' rates. It allocates 66 objects for a gRPC call and 51 for an
HTTP call; a native request allocates none. The gaps were in large values, and they were page faults and copies.

## Each change

| Change | Operation, with 1 MiB unless stated | Before | After |
|---|---|---|---|
| A reader grows to the size of its frame, and large buffers are reused. Each frame had allocated 3.3 MiB | Go client, get | 1.36 ms | 1.12 ms |
| | Go client, put | 4.3 ms | 3.7 ms |
| `json.Compact` no longer validates each byte of a response | HTTP, list | 22.5 ms | 12.3 ms |
| gRPC calls reuse goroutines, whose stacks have already grown | gRPC, get of 16 bytes | 0.79 ms | 0.73 ms |
| The reader above; no base64 for text output; no patterns compiled at the start | Command, get | 31 ms | 19 ms |
| | Command, get of 1 byte | 13.5 ms | 11.9 ms |
| `txn` no longer copies the rest of a line for each word | Command, transaction | 48 ms | 35 ms |
| No garbage collection in a short command; standard input goes into one buffer | Command, get | 19 ms | 16 ms |
| | Command, put | 24 ms | 19 ms |

The benchmark's own figures for a command or for JSON are higher with 1 MiB: they include its own pipe and its own parser.

## Tried and not kept

| Experiment | Result |
|---|---|
| Fixed flow-control windows in the gRPC server, which end its pings | A lone get took 0.787 against 0.782 ms, and the rate was the same |
| One write for the body of `GET /v1/kv/`, instead of `http.ServeContent`'s copies | 2.27 against 2.49 ms for 1 MiB, and nothing for 4 KiB. It depended on the inside of `ServeContent` |
| `GOMAXPROCS=1` for a command | No gain |

We had expected the 15 ms of a command to be our own initialization. Ours was about 1 ms of it. Protobuf's descriptors, Prometheus, gRPC and
`encoding/gob` take most of the other 4 to 5 ms, whether or not they are used. A second binary with only the client would save 3 ms, which is not
worth giving up the single one.

## What remains

- JSON with a value of 1 MiB takes 12 to 20 ms, about 9 more than `/v1/kv/`, which needs neither base64 nor `protojson`.
- `epochkv lock` takes twice as long as other commands, because it starts the binary again as its watchdog.
- With 6 million other keys, no interface's cost changed by more than the difference between two runs, except that the Go client's
  small requests took 0.1 to 0.3 ms longer. They are measured first, directly after the keys have been stored, and the runs
  were on another guest and a later commit. We did not separate these causes.
