# The reconnection of Python and Java fleets

## The problem

The Go client's rules for [a fleet's return](reconnection.md) were missing in Python and Java. [Earlier runs](full-scenarios.md#python-and-java-holders) lost leases in both,
but the holders' own cores were full, so they did not show why.

## The measurement

400 clients hold 15 lease handles each, with the default TTL, on 6 nodes with 64 partitions. `epochkv bench` adds 4,000 reads a second. All clients are cut off for 5 or 9 s.
Each node has its own network namespace. The holders have three cores, and use about a fifth of them when calm.

| Limit | Setting | Without a cut |
|---|---|---|
| Packets | 1,500 a second each way for a node with Python, and 1,100 with Java, behind a queue of 100 ms | The links are over 90% used |
| CPU | The nodes share one core with 12 busy processes for Python, and 20 for Java | A lease has at least 13.9 s left, and the nodes send windows |

The program, which is not in the repository, counts each client's requests by kind, and prints every packet of a lost lease's owner.
In the 5 s after a cut of 5 s under the packet limit, the clients of 0.4.0 sent this much in each second:

| | Renewals | Pings | Route queries | Probes | Dials | Leases lost |
|---|---|---|---|---|---|---|
| Python, calm | 1,200 | 0 | 0 | 0 | 0 | |
| Python | 2,900 | 1,800 | 180 | 0 | 480 | 5,708 of 5,985 |
| Java (600 clients, 1,500 packets), calm | 1,800 | 0 | 0 | 0 | 0 | |
| Java | 2,100 | 5,700 | 640 | 1,100 | 170 | 1,045 of 9,000 |

## What single leases showed

| Client | Trace | Change |
|---|---|---|
| Python | In the cut's first 2.5 s, one renewal went to its owner and then through three relays. That left all connections in TCP's backoff, and the copies arrived later. | No relay during an isolation. Only one further connection is tried in 1.5 s, so the others work at once afterwards. |
| Python | Every silent connection was replaced after 2 s, because its address was also an endpoint. Each dial costs a node several times the packets of a renewal. | An address that a route names is no load balancer. An isolated client has about one dial in progress. Afterwards it leaves the other connections to TCP for 15 s, and relays meanwhile. |
| Both | A renewal that succeeded after the cut counted from its first attempt, so the next was due at once. | After 1 s, an attempt of a renewal without a value takes a new request ID. Each attempt's success counts from its own ID's first attempt. The client then takes a phase of its own. |
| Java | Each of six silent owners got three pings a second, and the first to answer got a probe for each of the others. | One budget, and turns after an isolation, as in Go. |
| Java | Only the last attempt's success counted. A renewal waited for a probe after 7 s, and for the `RESOLVE` of any write of its key. | Any success counts, and such a renewal waits for neither. |
| Java, with the budget | The client was congested before the cut. Relay probes to a node that it could not afford to ping emptied the bucket. The owner stayed suspected, and its renewal had no attempt for 15 s. | No relay probe during an isolation. A renewal that is due goes to a suspected owner in place of a ping. |

## What each step gained

Single runs, with TLS, the CPU limit and a cut of 9 s, which leaves the oldest leases 6 s.

| Python | Leases lost of 5,985 | Handshakes after the cut |
|---|---|---|
| Turns, resends by the deadline, new request IDs, timeouts that are 1 s longer after a window | 770 | 1,100 |
| With the budget | 855 | 1,470 |
| With one trial at a time, and no replacement of a connection that TCP will resume | 0 | 310 |

| Java | Leases lost of 6,000 |
|---|---|
| 0.4.0 | 1,079 |
| Turns, budget, resends by the deadline, new request IDs | 126, while a compiler shared the nodes' core |
| With the last row of the table above | 0 |

## The result

Every run with the final turns and budget is below. All have TLS, except two of 0.4.0 that are marked. The servers of those two were older, and sent no windows for a full link.

| Client | Limit, cut | Lost by 0.4.0 | Lost now | Least remaining time now, s |
|---|---|---|---|---|
| Python | Packets, 5 s; watched for 50 s afterwards | 5,708 (no TLS) | 0 | 7.1 |
| Python | Packets, 9 s | 1,480 | 0; 0 | 1.4; 3.3 |
| Python | CPU, 9 s | 2,027 with a cut of 5 s and the older servers | 0 | 1.6 |
| Java | Packets, 5 s; watched for 50 s afterwards | 4,156 (no TLS) | 0 | 5.6 |
| Java | Packets, 9 s | 5,810 | 0; 0 | 1.7; 4.2 |
| Java | CPU, 9 s | 1,079 | 0 | 2.3 |
| Java | UDP is blocked from then on; no reads | Not run | 0 | 6.1 |

In the 5 s after a cut, Python sends 1.7 to 2.1 times its calm requests, against 2.8 to 4.8 before, and Java 1.9 to 2.4 times, against 3.3 to 11.6. Most are the overdue renewals themselves.

These are one or two runs for each row, and a cut of 9 s leaves little margin. We did not repeat the [full scenario](full-scenarios.md#python-and-java-holders), whose holders lacked CPU time.
Three alternating runs of `python/benchmark.py` were too noisy to show a cost: 17.9, 28.7 and 18.3 µs for each operation before, and 23.9, 20.8 and 26.8 after.

## What we had wrong, or rejected

- **"TLS resumption will make Python's return cheap."** It [saves a node about a third](tickets.md) of a handshake. Not dialing saved three quarters, so we did not build it.
- **"The budget will stop the dials."** Its burst alone allows six for each client. The rules that caused them had to go.
- **"The first node to answer must not become a relay"** holds for packets, where a direct request is as cheap. On TCP the owner's connection is blocked for up to the length of the cut, and a relay is the only path without a handshake.
- **A limit on TCP's backoff** (`TCP_RTO_MAX_MS`) would replace the trials, but needs Linux 6.15.

## Differences from Go

- A call waits for its owner's turn for a quarter of its remaining time, not half. Python's relayed renewal passes two queues.
- Python's bucket of retries has 10 tokens, as its budget for each partition had. In both clients, a successful retry admits three more of its partition, unless the client is congested.
- Python resends only renewals by their deadline, and never within 3 s, because TCP loses no request. Java does so for every request in a packet.

## Costs

- For 10 s after a window or an isolation, both notice a silent node up to 2 s later.
- If two attempts of a renewal both arrive, they can make two log entries.
- A Python client that hears no node tries its other connections 1.5 s apart.
