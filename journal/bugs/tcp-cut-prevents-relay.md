# The Go client uses no relay if only TCP to an owner is cut

## Found by

An independent test of clients' histories, by a model.

## Symptom

Every list fails at its timeout.
Trigger: A firewall drops or resets TCP to one node, and passes UDP.

## Cause

The answer to a ping over UDP clears the suspicion from the failed dial, so `seekRelay` never sees a second of it.

## Fix

**Open.** Proposed: Let only a response on a connection clear a failed dial, and relay the requests that need one.

## Test

`TestListUsesARelayIfOnlyPacketsReachItsOwner` is an expected failure.
