# Without TLS, nodes at their connection limit rejected their own gateways

## Found by

An independent test of deployment faults, by a model.

## Symptom

Idle connections filled all nodes, and an owner stopped. Holders on established HTTP connections then lost their leases, although the partition served.

## Cause

Only a member's certificate exempted a connection from the limit, and a gateway closes unused connections.

## Fix

A gateway declares itself in its `Hello`. That counts on plaintext connections, on which every caller has all rights anyway.

## Test

`TestClientLimitSparesMembers`.

## Cost

None.
