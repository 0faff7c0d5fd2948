# Java leases lose much of their time when UDP becomes blocked

## Found by

The Java client's [own fault runs](../java-client.md), by a model.

## Symptom

Leases of 20 s had 8.4 s left, and calls with a timeout of 30 s took 10.2 s. With 60 clients in one JVM, the handshakes' CPU time left 2.2 s.

## Cause

The client waited a third of a call's timeout, up to 8 s, before it dialed, and a quarter of that again before the handshake. Those delays keep a fleet from adding handshakes to an overload, but applied without any sign of one.

## Fix

Unless the client is congested, it dials after half of that time. The longest delay is 7 s, so a congested client stays below 10 s too. The wait before the handshake, in which a packet cancels the dial, keeps its share.
With 12 leases, 11.0 s were left, and calls took 5.4 s. The run with 60 clients was not repeated, and each owner still costs a full handshake.

If the block follows an outage, the result depends on when the dials fall, which are 4 s apart: after one of 5 s, 7.1 s were left, against 8.3 s before, while the longest call fell from 10.2 to 7.8 s.

## Test

`PathTest.silenceOverUdpCausesAnEarlierDialWithoutCongestion`
