# `EPOCHKV_CONTROLLERS` overrode `--endpoints`

## Found by

An independent test of the operator's tools, by a model.

## Symptom

In a shell with a node's environment, `epochkv --endpoints STAGING controller remove c3` removed c3 of the node's own cluster.

## Cause

`--controllers` replaces the endpoints, and did so also when it came from its variable.

## Fix

The variable is ignored if `--endpoints` is on the command line.

## Test

`TestEndpointsFlagWinsOverTheControllersVariable`.

## Cost

None.
