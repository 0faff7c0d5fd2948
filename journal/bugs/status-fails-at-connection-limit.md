# `status` failed while the controller's leader was at its connection limit

## Found by

An independent test of the documented limits, by a model.

## Symptom

`status` printed "c1 leader" and "the controller has no leader", and advised starting members. Every other administrative command failed too.

## Cause

The command's connection is a client's. Any missing answer counted as a missing leader.

## Fix

A node of `--endpoints` relays a call whose connection was rejected, and the node's own connection is exempt. If the leader still does not answer, `status` says that.

## Test

`TestStatusAnswersWhileTheControllerIsAtItsConnectionLimit`, `TestStatusDoesNotCallAnUnreachableLeaderAbsent`.

## Cost

A node can have 64 connections to the controller beyond its limit.
