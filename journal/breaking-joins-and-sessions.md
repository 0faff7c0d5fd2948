# Faults against joins, snapshots, large reads and accepted losses

An independent check, by a model, of mechanisms that only their authors had tested. The machine had a load average of 30 to 185 on 32 cores, and one run measured 43% steal time.
**So these runs show whether answers are right, and nothing about their speed.**

## What it found

| Finding | How | State |
|---|---|---|
| [A session in a lost partition outlived an accepted loss](bugs/session-survives-its-own-partitions-loss.md), so a lost lease had two holders | Asking which sessions the new order of `accept-loss` skips; then real processes | Fixed |
| The same for a session in another lost partition, whose disks return | The same | Fixed. Neither rule is in `spec/session.pml`, or has a simulator scenario. |
| [A gateway's lists waited until their timeout](bugs/exempt-calls-prolong-a-pause.md) after one pause | The audit | Fixed |
| The Go client never ended a busy joined connection, so a former member could keep it beyond its ticket | Review | Fixed by [its author](joined-connections.md) |
| The conformance case `lost-reply` passed two clients that apply a write twice | Two new defects, which both passed | Tightened. The Go, Python and Java clients pass. |
| `audit/scripts/machine` waited 18 s for an exit. Without a controller that took 19.3 s: 15 s of `--shutdown-timeout`, and 2 s each for HTTP and gRPC. | The audit ended early | It waits 22 s. |

The random runs found no wrong answer. As in [the controller's check](controller-faults.md), the wrong answers came from reading what a rule leaves out.

## Runs on real processes

| Check | Amount | Result |
|---|---|---|
| [Delayed and repeated writes](write-order-audit.md) through HTTP, gRPC, Go and the commands; 3 runs, two with TLS | 22,308 episodes, 15,475 with an overtaken write; 55,604 repeated requests; 256 faults | No violation |
| [Emptied and rolled-back controller disks](controller-faults.md). The driver's cuts now drop UDP too. | 6 runs; a majority emptied 15 times and rolled back 22 times; 124,572 recorded operations and 819 further keys | No wrong answer, and no missing key |
| `bench --history` with TLS, through [a driver](breaking-joins-and-sessions/fault-driver.patch) that combines a fault of the clients' network with one of a node, amid moves and splits | 6 runs, one of them through single connections and one through gRPC; 2,690,324 operations; 70 faults of nodes | All linearizable |
| `audit/scripts/run-local`, with power losses and old, empty, damaged and full disks | 7 runs of 3 seeds; 1,384,857 operations; 77 episodes | No wrong answer; see below for the waits |
| [Snapshot lists and the gateway's large reads](breaking-joins-and-sessions/snapshot-probe.patch), beside a writer whose values alternate between 8 bytes and 1 MiB | 161 snapshots with slow readers and repeated pages; 6,373 reads through HTTP, `Get`, `BatchGet` and `Pipeline`; 11 kills and pauses | Each snapshot was one moment after its start, and each value whole and current |

The network's faults were UDP blocked in either direction, 3% loss, and resets of all connections. The node's were a kill, a reboot, a pause, repeated short pauses, a cut and an empty disk.
One run gave each node one core. In it, two of the six nodes counted 667 joined connections and 1,229 reads at replicas since their last starts. One run had the race detector in the servers, which reported nothing.
The kernel has no `netem`, so no packet was duplicated or reordered.

**Waits.** Only two of the seven audits kept every bound. The checker cannot know that the nodes lack CPU time.

| Seed | Violations | What the record shows |
|---|---|---|
| 3501 | 2 waits over 10 s | Lists through one gateway |
| 3502 | 9 waits, 1 rejection | Those that I examined were lists through gateways. Reads had a median of 100 ms, so I wrongly blamed the machine. |
| 3502 | 1 wait | A list hung, while its gateway answered other calls within 30 ms. That led to the fix. |
| 3502, fixed, at idle priority | 3 waits, 1 rejection | The lists succeeded, while plain reads had a median of up to 1.5 s. |
| 3502, fixed, at idle priority on a calmer machine | None | The longest wait was 2.5 s. |
| 3503, at idle priority | 29 waits, 1 rejection, 1 late expiry | Plain reads took 0.5 s before the first fault, and up to 5 s in the first episode. I examined only a few. |
| 3503, its first 3 minutes | None | The longest wait was 9.1 s. |

In two `bench` runs 51 and 115 leases ended, while the generator itself lagged by up to 18 and 16 s. No run shows that they would have survived on a quiet machine.

## Reviewed without a finding

- **Joins.** The three HKDF labels differ, both nonces and the direction are in the info, the record nonce is that of RFC 8446, and keys change within GCM's limit. A replay gets another node nonce. A joined connection gets no ticket and sends no member's message.
- **Heartbeats and cluster keys.** Each direction has its own exporter key and replay window. Keys with incomparable authorities withdraw each other, which only costs handshakes. I planted no key.
- **The budget of outcomes.** A deferred renewal gets `OVERLOADED` after the search for its outcome, so it is no false failure. No run reached a quota.
- **Shared reads.** A read that `needs_connection` queues again counts as unsent, which is safe because its first answer had no data.
- **The reassembly of packets** joins only consecutive, authentic fragments. No run reordered any.
- **A renewal that replaces another** fails only one that has no unknown outcome. **A repeated fetch** is idempotent. **The dry run** of `accept-loss` needs cluster version 4, so no older controller takes it for the real call.

## Tests that had changed

| Change | Verdict |
|---|---|
| `TestAcceptedLossFencesTheLostWrites` pauses a replica | As strict. It makes the precondition certain, and no assertion changed. |
| `session_loss_test.go` | Stricter, but it had no session in a lost partition |
| The observer ignores another cluster's messages | As strict, unless the very first message is a foreign one |
| `lost-reply` permits `is_retry` on a first attempt | Weaker: it then withheld no response. It now counts attempts. |
| `overload` permits a new request ID | Right, but no case had a rejection of an attempt in doubt. `lost-reply` has one now. |
| `foreign-cluster` permits successes through open sessions | Right. Its defect is still found. |
| `TestPeakZoneThatLosesInboundPackets` has a `BalanceDelay` of 2 s | It also passed with the default, in one seed. |
| Two cases of the controller's model no longer forbid the handover of an overloaded node or zone | They follow [the rule for stragglers](stragglers.md), which is a change of behaviour. |
| The tests of the gateway's shedder, and of the list snapshot's table | Deleted with those mechanisms |

## The remaining wrong answers

| Known issue | Why it stays |
|---|---|
| The controller and a node forget the same change | [No reachable disk has the record](bugs/emptied-former-member-joins-a-former-owner.md#not-covered), and [waiting for all members](epoch-records.md#not-covered) ends service beside an absent one. |
| An ignored signal interrupts a system call | [Four options](bugs/ignored-signal-shortens-write.md), one of them built |
| The Python package of 0.3.0; an earlier Kubernetes adapter | The servers can neither [order the first](write-order-audit.md#checks-by-hand) nor [recognize the second](oldest-supported-release.md#clients-of-020-cannot-be-rejected). |
| A repeated conditional write reports a false condition | The journal had no argument. A repetition has the same bytes as a second caller's identical swap, of which exactly one may succeed, so no server can answer both correctly. Requiring a permit on conditional writes would fix it, and reject every swap that a program of 0.3.0 sends. |
| A corrupt copy serves until it is outvoted | [The journal](diverged-successor.md) has the fixes for known mismatches, but no attempt or argument for the time before a comparison. A seal's reply could carry the state hash, so that a never-compared copy does not become the owner. A running owner's corruption needs a replica to evaluate each read too, which doubles its cost. Neither was built. |
