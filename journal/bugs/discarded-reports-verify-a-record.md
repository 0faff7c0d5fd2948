# Discarded reports verified a stale record, and a write was lost

## Found by

An independent test of the controller's recovery, by a model.

## Symptom

Two controller members lost their disks. The third lacked the restarts of two replicas, and a failover between them. The former owner sealed alone in a repair, and `get` returned an old value.

## Cause

A node with a lost registration counted as having reported, but the leader discards its reports. So their promises and entries were missing from the evidence.

## Fix

No record is verified while one of its participants has a lost registration. The rule only withholds proposals.

## Test

`TestMemberWithALostRegistrationVerifiesNoRecord`.

## Cost

After such a loss, that node's partitions do not fail over until it has registered again. `status` names the remedy.
