# A cut during the TCP handshake hid a close for up to 650 ms

## Found by

An independent test of [the gateway's probes](../abandoned-writes.md), by a model.

## Symptom

With a round trip of 20 ms, HTTP puts applied up to 196 ms after their caller's close. The documented bound is 80 ms.

## Cause

The only round-trip sample included the cut, so the handshake always counted as a recent probe.

## Fix

The round trip is 0 until the peer has acknowledged output. A write reads it again after each answer.

## Test

`TestRoundTripExcludesTheHandshake`.

## Cost

The first write on a plaintext connection waits for a probe if the round trip exceeds its timeout, or 200 ms if it states none.

## What failed

Nothing.
