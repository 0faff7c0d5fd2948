# Backup, restore, and versions after a loss

## A consistent copy without a server-side snapshot

A partition is listed in pages, each at its own version. A transaction that commits between two pages would be saved in half.

| Option | Cost |
|---|---|
| Stream a snapshot cursor from the owner | A new operation with server state, to be bounded, authorized and resumed after a failover. It ties backups to the storage format. |
| List everything, then watch from the first page's version | The history must last for the whole partition. A node keeps 32 MiB for all its copies. |
| After each page, watch up to that page's version | The history must last for one page. One more round trip for each page. |

These were compared by reasoning, and the last was built. Events above the page's version, and events of keys that are not yet
listed, are dropped, so the image is exact after every page. A split or a lost history restarts only that partition. Renewals
are skipped: they are most of the events, and have the shortest history.

The image is built in memory, so the file holds final records only. A file of pages and events would need no memory, but a
restore would have to apply it in order, and repeating an interrupted one would not be a matter of "create if absent".

One run on 12 heavily shared cores, with 250,000 records of 2 KB and 150,000 leases (553 MB): the backup took 5.5 s under
50,000 operations a second, none of which failed; `--check` took 1.3 s; a restore into 4 nodes and 7 partitions was interrupted
after 3 s, and its repetition took 13.9 s. Both clusters then listed the same keys.

## Leases

Dropping leases lets a new holder start while the old one still counts down its TTL. Keeping their tokens lets a holder renew a
lease that had passed to someone else after the backup. So each is acquired anew under a token that nobody learns: it excludes
everyone for one TTL, and needs no new operation.

## The version floor

The first rule was the backup's highest version plus 2^40. It fails when one file is restored twice: the third cluster starts where
the second did, and issues its tokens again. Adding the backup's age in microseconds separates the two. It adds 2^45 a year, so
versions stay below 2^53, and exact in a double, for centuries. A floor from the absolute time alone would not separate two
restores of a backup whose versions are already ahead of the clock.

## Accepting a loss after an earlier jump

`accept-loss` added 2^40 to whatever version the remaining copies had. That assumed that the lost entries were ordinary ones, but
one of them can be a jump: a restore's, or an earlier accepted loss. A test restored a cluster above 2^50, erased all three
copies and accepted the loss. The next token was 1,099,511,627,778, against 1,125,899,906,842,729 before.

Owners now report their version, and the controller commits it whenever it has grown by 2^32, which in practice means once for
each jump. The jump of an accepted loss counts from that version if it is higher. What remains is a loss of the copies within one
report of a jump.
