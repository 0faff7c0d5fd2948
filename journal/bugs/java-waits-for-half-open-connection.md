# The Java client waited long for a half-open connection

## Found by

An independent test of the native clients, by a model.

## Symptom

A list failed at its timeout, and a watch was up to 15 s late, if a node had lost a connection before its greeting and no reset arrived.

## Cause

Every dial had 15 s for its greeting, so that a busy node's handshakes are not wasted.

## Fix

A first dial gets 6 s. For 15 s after such a timeout, the next ones get 15 s. A node whose handshakes queue for over 6 s can thus get one more dial from each client.

## Test

`PathTest.connectionWithoutAGreetingIsReplaced`
