# An owner with a stalled disk was never replaced while it was cut from the controller

## Found by

An independent test of the core, by a model.

## Symptom

Once its unwritten log had reached the limit, it rejected every request, and its leases ended.

## Cause

Only a node's own report showed its stall, and its heartbeats went on.

## Fix

Heartbeats carry the stall, and peers report it. The controller uses that for a silent node.

## Test

The simulator's `silent-stalled-owner`.

## Cost

One field in each of the two messages. Earlier releases neither send nor read it.
