# The memory of etcd watches

## The problem

A listener bounded only the estimated bytes in each stream's queue. Everything else grew with the number of streams or with the size of a revision: [reads from the owner](bugs/prefix-deletion-exhausts-listener.md),
[the responses that queued events referred to](bugs/stalled-etcd-watch-exhausts-listener.md), and the encoding. One revision can delete a whole namespace, and its previous values are then as large as that.

## The design

| Memory | Bound for one namespace at a listener |
|---|---|
| The feed's revision | 8 MiB of previous values, after which it omits them, and the watches that need them read from the owner |
| Queued events | Copied once, and shared. A queue is dropped above 8 MiB in its stream, or once 24 to 32 MiB have been queued since its first event. |
| Events that a blocked write holds | One response, and 64 KiB |
| Events read from the owner | 8 watches of 8 MiB and a page. One watch in the server may hold a third of `--max-buffered-bytes`. |
| Responses above 16 KiB | 4 are encoded at a time. Each waits up to 7 s for room in the node's buffers. |

## Options

These were compared on paper.

| Option | Verdict |
|---|---|
| Charge each queue to the node's buffers | Rejected: 1,000 healthy streams that share 4 MiB would count as 4 GB. |
| Count references to each event | Rejected: a blocked write cannot give its events back, and the age of a queue gives the same bound with one counter. |
| Count the pages of a catch-up, and keep that account during the write | Rejected: the pages can fill the buffers, so that no response can be encoded. |
| Limit the values that one call deletes | Rejected: the expiry of a lease cannot be refused. |
| Send fragments to every client above the limit | Rejected: a client that does not merge them would resume after a revision of which it has only a part. |

## A wrong guess

A watch whose revision fits no response was first canceled with a reason for all clients. etcd's Go client closes the channel of such a watch and drops the reason, so its caller saw nothing.
That client merges fragments whether or not it has asked for them, and names itself in `client-api-version`. So it gets fragments, and only the others get the cancellation.

## Measurements

The servers and the JSON watchers shared four cores of a busy machine. Each row is one run. The figures of 0.4.0 are those of the independent test.

| Deletion | Watchers | Listener | All had the events after | 0.4.0 |
|---|---|---|---|---|
| 1,000 keys of 20 KB | 150 | 98 MiB | 0.4 s | 3,152 MiB |
| The same | 1,500 | 210 MiB | 12.8 s | 6,360 MiB with 1,000, and one watcher served in 60 s |
| 10,000 keys of 20 KB | 150 | 513 MiB, with its copy of the data | 8.2 s | Not run |
| 1,050 keys of 200 KB | One with `prev_kv` and `fragment` | From 229 to 442 MiB | 2.9 s | Not run |

No stream ended in these runs. With 10,000 keys and 1,500 watchers, the Python watchers took the cores, and the run was abandoned.

## Cost

- Each matched event is copied once, and each response on a stream is sized once more.
- A watch with `prev_kv` and without `fragment`, of another client than Go's, ends at a revision above a third of `--max-buffered-bytes`: 85 MiB by default. 0.4.0 could send somewhat more, if its memory sufficed.
- A watcher that stops reading can fall behind a compaction sooner, because other streams' events age its queue.
