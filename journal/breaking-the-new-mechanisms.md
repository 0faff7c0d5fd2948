# Faults against the scheduler, pings, heartbeats and streams

A model that wrote none of these mechanisms tried to break each on real processes. The machine was a shared 32-core guest with a load average of about 50.
It found no wrong answer, and two ways to lose leases. [Its review of the changed tests](relaxed-tests.md#pings-and-push-streams) is separate.

## Four times the capacity

Six TLS nodes and the controller shared one core (`dev --tls --nodes 6 --partitions 32`). They sustained 40,000 operations a second, at a p99 of 340 ms. Two runs of
`bench --history` had 12 other cores, and one identity:

- Holders: `--leases 15000 --ttl 10s --rate 10000 --read-share 0.4`, for 36 s.
- The flood: `--leases 30000 --ttl 20s --rate 170000`, for 20 s of those. Its renewals alone are about the capacity.

Each release used its own client. The runs alternated, and `check` linearized each of their 4 million operations.

| | 0.3.0 | With the scheduler |
|---|---|---|
| Violations | 0; 0; 0 | 0; 0; 0 |
| Holders' lost leases | 0; 0; 0 | 0; 0; **22** |
| Holders' failed calls, of 360,000 | 124,617; 126,983; 121,547 | 26,995; 30,328; 36,949 |
| Holders' longest wait, s | 4.5; 5.3; 4.9 | 15.0, their timeout, in each run |
| Holders' p99 of renewals, s | 2.8; 3.2; 2.7 | 2.6; 2.4; 3.2 |
| The flood's successes a second | 34,104; 32,843; 35,676 | 31,419; 31,395; 25,388 |
| Time from the flood's end until new calls wait under 0.5 s, s | 4; 4; 4 | 2; 3; 3 |
| New epochs | 0; 0; 5 | 0; 4; 0 |

Both recover. The scheduler fails a quarter as many of the holders' calls, but only it lost leases. Two earlier trials of it lost 2 and 0. We did not find out why.
Three further runs followed later changes of the scheduler, and the two fixes below. They had no violation, lost lease or new epoch, and 23,885, 32,764 and 30,365 failed calls of the holders.
That is too few to show that the loss has ended.

## A failure right after a reported delay

Load defers a ping by up to 8 s, and any node's report counts for all nodes. A lease with a TTL of 10 s is renewed with 7.4 s left. So if its owner failed
just then, the client never asked for the successor. A requested pause of 3 s had the same effect, and so had the timeout of an attempt under a window, which doubles the reported delay.
`TestLeaseSurvivesAFailoverRightAfterASignOfLoad` lost the lease in all five of its cases with that TTL, and in none with 20 s. We saw it only on the mock.

| Option | Verdict |
|---|---|
| Defer by at most 2 s | Not tried again. [It had cost](pings-and-route-subscriptions.md#what-we-had-wrong) 2.14 requests for each call in a starved cluster. |
| Subscribe to routes once a renewal has used half of its time | Not built. A subscription repeats every second, in the overload that has delayed the renewal. |
| **A waiting renewal limits the deferral to a third of its remaining time, or 2 s** | Chosen. Other calls add no ping, and the simulator's overloads still pass. |
| The same limit for the ping of the subscription's node | Built and removed. Its test passed without it, because the search for a relay finds the route. |

## Single connections after a cut

2,000 `SingleConnection` clients each held a lease with a TTL of 10 s, and half of them wrote every 2 s. They were cut from all six nodes for 5 s. Clients and nodes
shared two cores, without TLS, and the return saturated those. With 100 clients, no lease ended, and the longest wait was 5.4 s.

Staggered dials keep the earlier ones. So each client had about four pending dials when the network returned, and all became connections. The nodes then answered slowly, and
the clients went on searching. The first four rows alternated.

| Client | Lost leases | Longest wait, s | Accepted connections |
|---|---|---|---|
| 0.3.0 | 0; 302; 0 | 7.4; 9.0; 7.5 | 3,444; 4,150; 3,473 |
| Staggered dials | 1,810; 1,826; 1,375 | 17.6; 19.0; 10.7 | 13,874; 13,823; 9,641 |
| A dial that is not accepted in time is abandoned for the next | 1,318; 1,638; 1,783 | 10.4; 12.1; 15.6 | 6,945; 8,413; 10,907 |
| **That, and the first answer closes the other dials and restarts the endpoint's timeouts** | 457; 1,688; 386 | 8.8; 12.7; 8.9 | 5,071; 8,924; 4,951 |
| Only the second of those changes | 1,840; 1,720 | 15.2; 12.0 | 14,494; 10,581 |
| Both, and a found endpoint is kept for 4 s | 981; 1,167 | 9.5; 9.9 | 5,112; 5,962 |
| The same, and probes start 2 s later | 1,691; 949 | 12.4; 9.6 | 7,474; 5,369 |

My first guess was the second change, which gains nothing alone. The last two rows gain nothing either, and the last breaks the bound of 10 s on the search for an endpoint.
**The chosen client is still worse than that of 0.3.0.** It dials the endpoint in use beside one other, and we infer that this is the rest of the difference.

## Heartbeats

Six nodes served 100 clients with leases of 10 s. nftables applied each cut for 8 to 15 s. Each row is one run, and none had a failed call or a lost lease.

| Fault | Longest write, s | New epochs, of 12 partitions |
|---|---|---|
| UDP blocked between all nodes | 0.04 | 0 |
| One node loses 30% of its UDP with the others | 0.04 | 0 |
| UDP blocked, and an owner pauses | 0.50 | 2 |
| TCP between one node and the others is dropped, while UDP works | 0.51 | 3 |
| The same, also to the controller and the clients | 1.26 | 5 |
| TCP is reset instead | 0.04 | 3 |
| Only TCP packets over 140 bytes are dropped | 0.51 | 4 |
| An owner's disk stalls for 12 s | 0.01 | 3 |
| One of a node's three event loops sleeps for 12 s, in a patched build; five runs | 1.26 to 2.79 | 0 or 2 |

## Watches

3,000 watches followed 300 keys whose values count up, half of them through gRPC. A third of all read slowly, or resumed from their cursors at random. The cluster began on 0.3.0 and had a rolling upgrade. Then came moves,
splits, drains, restarts, pauses, cuts and the loss of all nodes. The watches got 1.1 million events in 140 s, without a gap, a duplicate, a final error or a missing last event.
The full `idle-watchers` passed once: 2.20 cores before and 2.18 with the watches, and a longest wait of 0.5 s in the failover.

In another run, with random faults and a recorded history, one watch ended with `HISTORY_LOST`, one version below its new owner's history. We infer a snapshot that had caught up that member, which has no history.
That run's checker predated [revocations that wait](revocation.md), and reported 128 violations. Those that it printed were all on revoked keys. With immediate revocations, and the two fixes above,
it found none in 453,782 calls and 14 episodes of faults.
