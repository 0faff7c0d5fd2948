# A client's own large writes cost it its lease

## Found by

An independent test of repeated and late writes, by a model.

## Symptom

With 32 goroutines that put 1 MB each over 10 Mbit/s, a lease of 20 s ended as unconfirmed, although no put failed.

## Cause

Renewals shared one unbounded queue with the writes. The window counts requests, not bytes, and only after a slow answer.

## Fix

While a connection has 512 KiB unsent, the calls other than renewals stay in their throttle. A large batch is thus also no longer
encoded in one hold of the client's mutex.

## Test

`TestRenewalOvertakesLargeWritesOnASlowConnection`

## Cost

A congested connection is checked every millisecond. A renewal still waits for one large request and the socket's buffer.
