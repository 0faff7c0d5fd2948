# Journal

Each entry records one design decision: the problem, the options with their figures, the choice, and the guesses that were wrong.
An entry describes its own time. [The manual](../README.md#documentation) describes the product as it is.
[bugs/](bugs) has a file for each bug, with its symptom, cause, fix and test. Search it for a test's name.

## Start here

- [What epochkv takes from PacificA and Vertical Paxos](pacifica-and-vertical-paxos.md)
- [Reads: a confirmation for each batch, or a lease](read-protocol.md)
- [Storing the outcomes of writes](request-outcomes.md)
- [Which time counts against a lease](lease-clock.md)
- [The simulator](simulator.md)
- [Twice the rate on 48 machines](full-size.md)
- [The target on separate machines](target-size.md)
- [The reconnection of a whole fleet](reconnection.md)
- [Native protocol version 3](protocol-version-3.md)

## Replication and failover

- [A reboot while another member is absent](absent-member.md)
- [Epoch records: the members make a rollback of the controller harmless](epoch-records.md)
- [The longest wait in a failover under load](failover-time.md)
- [Deciding that an owner has failed](failure-detection.md)
- [Failover to a lagging survivor](lagging-survivor.md)
- [Whom a link has reached, and replacing it without a failure](link-identity.md)
- [Serving without an activation](provisional-service.md)
- [A learner that is slower than the writes](slow-learner.md)
- [Catch-up as background work, paced by credits](catch-up-credits.md)
- [Reserved disk space, received snapshots, and the budget of outcomes](disk-space-and-copies.md)
- [One budget for stored outcomes](outcome-budget.md)
- [A backup's snapshot as a stream](backup-stream.md)
- [A split is a fork of whatever each member has](split-as-fork.md)
- [Hot keys](hot-keys.md)
- [A diverged copy never becomes the owner](diverged-successor.md)

## The controller

- [The doubt: a controller that cannot prove its history](doubt.md)
- [Running etcd's raft library as the controller](controller-consensus.md)
- [How a controller member rejoins when its disk may be old](controller-old-disk-rule.md)
- [Placing copies](placement.md)
- [Repair, balancing and splits](balancing.md)
- [The time to repair a rack](repair-time.md)
- [A node's return with 2,048 partitions](node-return.md)
- [A node that is slow, but not dead](slow-node.md)
- [Epoch changes on disks whose writes take seconds](slow-disks.md)
- [One health view, and one choice of the owner](health-view.md)
- [Zones: placement, repair and the return](zones.md)
- [The return of a zone with much data](zone-return.md)
- [Survivors that cannot bear their share](stragglers.md)
- [Two invariants for repairs and drains](placement-invariants.md)
- [Checks before an operator proceeds](safe-to-stop.md)
- [A new controller group, and a registry that the nodes can rebuild](controller-recovery.md)
- [Losing and rolling back the controller on real processes](controller-faults.md)

## Leases, locks, writes and watches

- [What a late write can undo, and how a client orders it](conflicting-writes.md)
- [Repeated writes that have no identity](repeated-writes.md)
- [Asking once for each session](asking-once-for-each-session.md)
- [Bounds on entries, responses and the time of a call](size-bounds.md)
- [The clocks of holders and nodes](holder-clock.md)
- [A revocation keeps the key until the holder's deadline](revocation.md)
- [Sessions](sessions.md)
- [Semaphores, read locks and transfers](shared-locks.md)
- [Sessions and shared locks on real processes](sessions-on-real-processes.md)
- [Sessions and accepted losses](sessions-and-accepted-loss.md)
- [Replayed acquisitions and renewals](replayed-leases.md)
- [Renewals with idempotency keys at a quota](renewals-at-the-quota.md)
- [Renewals during a mass expiry](mass-expiry.md)
- [The lock queue](lock-queue.md)
- [Supervising a locked command](lock-supervision.md)
- [Fences for keys of any tag](fences.md)
- [Ordering an unknown write that has an idempotency key](unknown-keyed-writes.md)
- [Telling an abandoned HTTP or gRPC write from a new one](abandoned-writes.md)
- [Watches and their history](watch-history.md)
- [One change to 10,000 watchers](watch-fan-out.md)
- [Idle prefix watches](idle-watchers.md)
- [Push streams, and history by time](push-streams.md)
- [A resumed watch that stalled after a split](stalled-watch.md)
- [Letting the kernel end the descendants of `lock`'s command](lock-containment.md)
- [Write permits](write-permits.md)
- [An independent record of delayed and repeated writes, and ordered commands](write-order-audit.md)
- [What became of the wrong answers of 0.3.0](wrong-answers-audit.md)
- [The invariants of a write's order and outcome](write-invariants.md)

## Storage, backup and upgrades

- [An accepted loss ends every token](ended-tokens.md)
- [Storage layout](storage-layout.md)
- [Record layout: dense slabs or Go maps](record-layout.md)
- [Buffered or direct log writes](buffered-or-direct-log.md)
- [Power loss on separate machines](power-loss.md)
- [What the code assumes of the file system and of Raft](storage-and-raft-assumptions.md)
- [Backup, restore, and versions after a loss](backup.md)
- [Keeping clients out until a restore completes](awaited-restore.md)
- [Versions and upgrades](versions.md)
- [One version floor and one lease delay for restores and accepted losses](recovery-floor-and-delay.md)
- [The oldest supported release](oldest-supported-release.md)

## Clients and interfaces

- [Containing the command of `lock` without tracing it](lock-without-tracing.md)
- [Killing all descendants of `lock` with one system call](lock-kill-switch.md)
- [The memory of etcd watches](etcd-watch-memory.md)
- [etcd namespaces](etcd-namespaces.md)
- [Blocking calls and lease handles](blocking-client.md)
- [A client keeps its cluster](client-cluster-identity.md)
- [Suspicion belongs to the connection](client-connections.md)
- [When the client retries, and what that costs](client-retries.md)
- [Pings, route subscriptions and staggered dials](pings-and-route-subscriptions.md)
- [The Python client](python-client.md), and [its predecessor on gRPC](python-grpc-client.md)
- [The Java client](java-client.md)
- [A conformance suite for clients in any language](conformance-suite.md)
- [The gRPC and HTTP gateway](gateway.md)
- [Gateway connections in rounds and classes](gateway-connections.md)
- [Gateway callers behind proxies, tunnels and reused addresses](gateway-proxies.md)
- [What the code assumes of gRPC, net/http and TLS](grpc-and-tls-assumptions.md)
- [Input is enforced or rejected](ignored-input.md)
- [Rights in certificates, and a scope for outcomes](security.md)
- [Metrics, the status page and service restarts](operability.md)
- [Lease times, lease history, bulk removal and top](operator-tools.md)
- [Dividing the client's core](client-core-parts.md)

## Speed

- [The baseline](baseline.md)
- [Running a deterministic process on real sockets](server-runtime.md)
- [From a goroutine for each connection to event loops and combined turns](event-loop.md)
- [Pacing the event loops, and sharing a client's writes](pacing.md)
- [The threads of a busy node](busy-node.md)
- [The stalls of a busy node](stalls.md)
- [The boundary between a node and its shard](shard-boundary.md)
- [Several shards in a node](shards.md)
- [The store's time for each request](store-time.md)
- [A datagram path for small reads and renewals](datagram-path.md)
- [Datagrams on a saturated node](datagram-saturation.md)
- [One handshake for each worker](tickets.md)
- [A review of tickets, datagrams and TLS resumption](ticket-review.md)
- [Connections without a handshake](joined-connections.md)
- [Withdrawing a planted cluster key, and authenticating heartbeats](key-withdrawal.md)
- [Cluster keys that last for minutes](short-lived-keys.md)
- [Where a request's time goes on separate machines](peer-packets.md)
- [The roofline of a request](roofline.md)
- [The speed of a wide cluster](wide-cluster.md)
- [The threads of a node with several cores](thread-pool.md)
- [Making the client and the generator cheap](client-cost.md)
- [The CPU cost of gRPC workers](gateway-speed.md)
- [The cost of each interface](interface-costs.md)
- [An idle node's CPU time and memory](idle-node.md)
- [Fewer packets for each operation](packet-rate.md)
- [The cold start](cold-start.md)
- [Bursts of steal time](bursts-of-steal-time.md)

## Overload

- [Admission by queue delay](admission.md)
- [One bound on clients' buffers](buffer-bound.md)
- [Room for a large value before it is read](large-responses.md)
- [Overload of the servers' CPUs](cpu-overload.md)
- [Pauses and batches instead of rejections](pauses.md)
- [One scheduler and one window](scheduler.md)
- [Why the scheduler still lost leases](overload-on-real-processes.md)
- [Recovery after a flood](flood-recovery.md)
- [The backlog of a gRPC flood](grpc-flood-backlog.md)
- [The gateway on the node's scheduler](gateway-scheduler.md)
- [Who gets a slow disk](overload-fairness.md)
- [Overload and a slow node on separate machines](overload-on-separate-machines.md)
- [Failures at peak load, in the simulator](simulated-peak.md)
- [Recovery must not amplify itself](recovery-invariants.md)
- [The reconnection of Python and Java fleets](native-reconnection.md)
- [Congestion that all nodes share](congestion-and-owners.md)
- [A zone's loss and return at a packet limit](zone-at-a-packet-limit.md)
- [Two regressions at full size](relief-at-full-size.md)

## Testing and measuring

- [Exhaustive search of small models](model-checking.md)
- [Checking histories](history-checking.md)
- [Planted bugs](mutation-testing.md)
- [Faults on real processes](real-process-faults.md)
- [Yardsticks for a wide cluster and for failures at peak load](peak-scenarios.md)
- [The full scenarios before release 0.4.0](full-scenarios.md)
- [Checks for overload of the CPU and the network](overload-checks.md)
- [Faults against the scheduler, pings, heartbeats and streams](breaking-the-new-mechanisms.md)
- [Faults against joins, snapshots, large reads and accepted losses](breaking-joins-and-sessions.md)
- [Tests that had been relaxed](relaxed-tests.md)
- [The reproductions of earlier bugs, run again](earlier-bugs-again.md)
- [Checks at full strength](checks-at-full-strength.md)
- [Tests that failed by chance](unreliable-tests.md)
- [The independent audit](independent-audit.md)
- [An independent record of the promises of 0.4.0](promise-record.md)
- [An independent test of revocations, lease delays and containment](lease-mechanisms-test.md)
- [An independent test of the guide and of upgrades](guide-and-upgrade-test.md)
- [An independent test of zones, repairs and full disks](zone-and-repair-review.md)
- [An independent test of the Python and Java clients](testing-the-native-clients.md)
- [The models, mutants and seeds of 0.4.0, and its frozen format](release-checks.md)
- [Bugs found](bugs-found.md)
- [The load generator](load-generator.md)
- [Giving etcd its best rate](etcd-comparison.md)
- [The one-machine figures of 0.4.0](release-figures.md)
- [The one-machine figures of 0.2.0](one-machine-figures.md)
- [Figures of releases 0.1.0 to 0.3.0](earlier-figures.md)
- [What broke at each size](scale.md)
