# One tenant can take all UDP sessions

## Found by

The project's own journal.

## Symptom

Once one tenant's connections had every session of a socket, other tenants got none, and used TCP.

## Cause

The sessions had a limit for each socket, and none for an identity.

## Fix

One identity may have three quarters.

The same entry noted that anyone who reaches the port can fill the socket's buffer. That is unchanged: a packet can be authenticated only
after it has been read. Lost packets are repeated on the connection, so no call fails.

## Test

`TestOneIdentityLeavesDatagramSessionsToOthers`. `TestReadsSucceedWhileUDPIsBlockedAndReturnToIt` covers the loss of all packets.

## Cost

A cluster with one tenant has a quarter fewer sessions. Its other connections use TCP.

## Outcome

Sessions [no longer belong to connections](../tickets.md), and have the same limits for each tenant as those. `TestTenantBeyondItsSessionsUsesTCP` replaces the test.
