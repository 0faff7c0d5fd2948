# Room for a large value before it is read

## The problem

A gateway could not know a value's size before its owner had sent it. So 8,000 reads of 1 MiB filled the owner's buffers, whose bound then closed the reader's connection, and a `BatchGet` of
256 such values moved all of them only to answer `TOO_LARGE`. That work made its node [count as slow](bugs/large-batches-cause-handovers.md).

## Options

| Option | Verdict |
|---|---|
| Limit a batch's concurrent reads, in rounds with timeouts | The earlier design. It covered only batches, and still moved 16 MiB for each. It is deleted. |
| Reserve 1 MiB for each read | Rejected on paper: 192 small reads would fill the default bound. |
| The owner rejects a connection's reads while its output is large | Rejected on paper: a gateway's connection carries all its tenants and their renewals. |
| **The read names the room that it has, and the owner answers a larger value with its size** | Chosen |

The gateway reserves the size in the node's buffers, where a rejection is cheap, and then reads again. A value above 16 KiB therefore costs a second round trip inside the cluster, which was not timed.
At most 8 MiB are on their way to one gateway. A read that holds a part of those for 1 s gives it back, and waits for its partition without it.

## What else closed the connection

With that alone, `TestBatchesOfLargeValuesBeginNoEpoch` passed 6 of 6 runs, but `TestGatewayReadsOfOneLargeValueStayWithinTheMemoryBound` only 1 of 6. The machine had a load average of 150 to 290.

| Further step | Passed |
|---|---|
| Reject a call at its headers if there is no room. A client sends thousands of headers first, and each counts 6 KiB. This had been [tried alone](bugs/large-reads-close-their-connection.md), in vain. | 26 of 28 |
| Count a written frame as progress. A trace showed 35 MiB of responses closed as stalled after 2.2 s: gRPC interleaves them, so none had ended. | 30 of 30 |

## Limits

- Below cluster version 4 an owner can be of 0.3.0, and reads take no limit. Batches then lack the earlier rounds too, until the upgrade ends.
- Transactions, `GetLease` and the etcd front end read without a reservation [until 0.5.0](bugs/large-reads-lack-a-reservation.md).
- The controller still measures a node's load in native requests, which omits the gateway's work.
