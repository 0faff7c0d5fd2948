# The Go client uses no relay if only TCP to an owner is cut

## Found by

An independent test of clients' histories, by a model.

## Symptom

Every list fails at its timeout.
Trigger: A firewall drops or resets TCP to one node, and passes UDP.

## Cause

The answer to a ping over UDP clears the suspicion from the failed dial, so `seekRelay` never sees a second of it.

## Fix

[That of the rejected connection](rejected-connection-ends-session.md): a failed dial beside a working session sends only the calls that need a connection through a relay.
If packets are dropped, one dial in about 11 s waits for its timeout of 3 s, and so do the calls that start meanwhile.

## Test

`TestListUsesARelayIfOnlyPacketsReachItsOwner`, whose mock now reports the failure as the transport does.
