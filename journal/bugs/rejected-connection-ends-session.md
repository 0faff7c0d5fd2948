# A rejected connection ends the UDP session of the Go client

## Found by

An independent test of tickets, by a model.

## Symptom

Its other calls wait for over 3 s, and leases with a TTL of 3 s end.
Trigger: The tenant is at `--max-client-connections`, and the client starts a watch or a large put.

## Cause

`HandleConnectionFailure` disconnects the whole path. The pool then holds back all calls for that node for about 2 s, and the next dial repeats that.

## Fix

**Open.** Proposed: End only the attempts on the connection, and delay only the calls that need one.

The transport alone cannot do that. If it kept the session and answered the connection's requests with `OVERLOADED`, the core would no longer learn that the node is full,
and would stop relaying those calls through another node. So the core needs a state in which only the calls for a connection take a relay. Neither was built.

## Test

`TestRejectedConnectionLeavesTheSession` is an expected failure.
