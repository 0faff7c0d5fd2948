# `--advertise` accepted a port with a carriage return

## Found by

An independent test of the operator's tools, by a model.

## Symptom

The cluster was unhealthy, since no peer could dial the node.

## Cause

The port only had to be other than empty or 0.

## Fix

It must be one that a dial accepts.

## Test

`TestRemoteAddressNeedsAValidPort`

## Cost

None.
