# With UDP blocked, a Go client stalled again when its ticket ended

## Found by

An independent test, by a model, of [short-lived keys](../short-lived-keys.md). With tickets of 12 hours, a client reached this code only after 11.

## Symptom

A client with a watch survived the start of a UDP block. Nine minutes later a write waited for 12.8 s, and leases of 5 and 10 s ended.

## Cause

Silence moved the requests to the existing connection of the watch. Without a probe, nothing set `needsConnection`. When that joined connection ended with its ticket, the client returned to joins, and had to detect the block again.

## Fix

If a joined connection ends with its ticket while the path has no session and an unanswered join, the path keeps to TCP until the next accept.
Setting the flag at the silence itself would also have changed every ordinary outage, in which neither transport works.

## Test

`TestBlockedClientStaysOnTCPWhenItsJoinedConnectionEnds`.
In one run of 90 s on real processes, with tickets of at most 25 s, the new client kept its 4 leases of 3 s. That of 0.4.0, which still has the fault, lost all and waited for 4.4 s.
