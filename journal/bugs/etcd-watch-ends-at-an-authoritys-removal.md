# An authority's replacement could end an etcd watch

## Found by

[An independent test](../promise-record.md), by a model.

## Symptom

A watch ended with `PermissionDenied`, although its program had a renewed certificate.

## Cause

A connection whose certificate has ended is closed within a second, and its calls were denied until then. etcd's client treats that code as final.
A connection whose certificate ended just after its handshake was never closed.

## Fix

Such a call gets `Unavailable`, so the client repeats it, on a new connection. If it has no valid certificate, that handshake fails. The second kind of connection is closed too.

## Test

`TestCallOnAConnectionWhoseCertificateHasEndedCanBeRetried`. The original run was not repeated, and the race after a handshake has no test.
