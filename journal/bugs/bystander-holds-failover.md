# One faulty node without a copy delayed the failover of another

## Found by

An independent test of [the rule for shared congestion](../congestion-and-owners.md), by a model.

## Symptom

In a cluster of four nodes, one lost TCP to the others. Then the links of an owner began to drop large packets. No put succeeded for the remaining 45 or 60 s, in 7 of 7 runs. Release 0.4.0 served after 2 to 5 s.

## Cause

The first node was an end of two of the three links by which the controller judges whether all nodes share a congestion. So the failover waited for 4 s of unbroken evidence,
which [the loss of the padding](large-packet-loss-prevents-failover.md) then prevented.

## Fix

A congestion is not shared if one node is an end of all congested links, and another link is sound. The padding is fixed too. The original case then waited for 3 s, and for 5 to 7 s with only the padding.

## Test

`TestStallsOfOneOtherNodeInFourDelayNoFailover`.
