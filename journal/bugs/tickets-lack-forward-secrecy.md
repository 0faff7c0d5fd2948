# Traffic with a ticket lacks forward secrecy for a day

## Found by

A review of the project's own records, by a model.

## Symptom

Whoever gets a cluster key can decrypt recorded packets and joined connections, with their watches and large values.
Trigger: The key is read from a node's memory, where it stays for 25 hours.

## Cause

The keys of a session derive from its ticket, without a key exchange.

## Fix

**Open.** None is proposed.

## Test

None. [The journal](../joined-connections.md) has the design.
