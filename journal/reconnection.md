# The reconnection of a whole fleet

## The problem

At the target's size, a cut of all clients for 5 s [ended 1,304 leases](target-size.md#what-stands-in-the-way). We blamed the backlog of reads.
A count of one worker's requests in the simulator shows two other causes: its pings, and a relay that it should not use.

## The question for separate machines

Loopback loses no packet, and one machine cannot run 130,000 workers at their real rate. The number of pings grows with the owners of a worker, so twelve nodes do not show it either.
Do those two causes explain the lost leases on 48 nodes? The smallest test has the full number of machines and clients, no records, and only the client changing between runs.

The first answer left a second question: does a third cause, the late resend, explain the remaining tail? It depends on the nodes' queues and not on their number, so twelve nodes can show it.
