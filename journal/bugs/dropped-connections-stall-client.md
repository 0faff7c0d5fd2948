# Dropped connections stalled the Go client for over 10 s

## Found by

Independent tests of the Go client and of the commands, by models.

## Symptom

After a firewall had lost its state, calls waited 10.3 to 11.7 s, although new connections worked. Writes waited as long if only
TCP was dropped and UDP passed.

## Cause

A silent connection to a member was replaced after 10 s, and `TCP_USER_TIMEOUT` was 10 s too. Responses over UDP ended the
suspicion, so only the latter applied to them.

## Fix

From a connection's first response on, `TCP_USER_TIMEOUT` is 4 s. A slow or paused node's kernel still acknowledges data, so this
does not mistake load for loss. For a proxy that acknowledges and discards, the redial follows after 7 s.

At first, clients with a `Poller` kept the 10 s: the option was set on the descriptor that the event loop had already replaced.

## Test

`TestDroppedConnectionIsReplacedWhileOtherResponsesArrive`, `TestDroppedConnectionOfAPollerIsReplaced`, `TestDroppedConnectionsAreReplacedWithinTheFailoverBound`

## Cost

A network outage of 4 to 10 s, or a node that leaves its socket full for that long, now costs a handshake.
