# A Python client joined an unrelated cluster

## Found by

An independent test of the clients, by a model.

## Symptom

A node of another cluster rejected a call as too large or overloaded. The client took that cluster for a restore's successor,
got a lock that was held in its own cluster, and wrote to the wrong one.

## Cause

Every gRPC failure named the node's cluster, also one that preceded the check of the request's ID.

## Fix

A response names the cluster only after that check. For older nodes, Python ignores the ID in a rejection that can precede it.

## Test

`TestRejectionBeforeTheClusterCheckNamesNoCluster` and `test_rejection_before_the_check_replaces_no_cluster_id`.

## Cost

None.
