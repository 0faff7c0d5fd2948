# Metrics, the status page and service restarts

Times are from a 32-core machine with a load average above 100, so they are upper bounds.

## Timing every request

The first idea was to sample, since a Prometheus histogram costs atomic operations and a clock read for each request. But a node is
single-threaded, and its host reads the clock once for a whole batch. A histogram with bounds at powers of two is then a
division by a constant, a bit count and two additions: 2.6 ns (`go test ./internal/node -bench Histogram`), and 8 bytes for each
pending response. So every request is counted, and the simulator runs the same code. The price is a resolution of a factor of two,
and that the time in socket queues is not included.

A scrape copies `Stats` in one turn of the process, and formats them outside it. On the controller's leader that turn visits every
partition. With 4,000 simulated nodes and 16,384 partitions, three runs:

| Call | Time in the leader's turn |
|---|---|
| Metrics | 28 to 73 ms |
| Status | 44 to 147 ms |
| List of partitions (1.1 MB) | 32 to 106 ms |

The election timeout is 500 ms. So a node caches the answers for the status page for 2 s, and viewers share one query. The page has
26 KB at 16,384 partitions, because each table is paged.

## The hash comparison was right, and its report was not

The first test with a really diverged copy altered a value in a stopped node's log, with valid checksums. The replica reported the
mismatch as designed. Making it the owner showed two faults:

- Only a comparison cleared the mismatch, and an owner makes none. A node that became the owner with the flag set kept it for as long
  as it served. That happens after every repair of a diverged owner, because both replicas have the flag and one takes over.
- `status` named the first member with the flag. If the owner has diverged, that is a healthy replica, and emptying it would copy the
  wrong state to it, and make that state the majority. `status` now names the owner if both replicas differ, and nobody while a copy is
  missing.

## Which exits to restart

A superseded node must stay down: restarted, it would supersede the other process in turn. A removed node or a wrong directory only
fails again. These exit with status 6. A list of `RestartPreventExitStatus=2 6` looks complete, but the Go runtime also exits with 2 on a
panic, which is how a violated invariant ends. `GOTRACEBACK=crash` separates the two.

The units were run under systemd on Debian 12 in QEMU, with three nodes and three controller members:

| Event | Result |
|---|---|
| `systemctl restart`; stop and start; SIGKILL; SIGABRT | The node ran again, with a valid marker |
| Reboot of all six at once | The marker was void. The cluster became healthy unaided, with its data. |
| No settings; `node remove`; `controller remove` | Status 2, 6 and 6, with no restart |
| Installing the package again; purging it | The service kept running; it stopped, and the data stayed |

`dpkg-deb` builds the package. nfpm would also make RPMs, but adds a tool to pin for what is ten lines of `install`.

## Repeated log lines

The leader logs each epoch change, and a server each refused connection. Both are useful singly, and unbounded: 16,384 partitions,
or a fleet with an expired certificate. One handler limits every message to 200 a minute and reports the excess, so no call site needs
its own limit. Messages must therefore be constants, with values in attributes.
