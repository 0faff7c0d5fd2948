# A net/http or gRPC caller that dials an IP address accepted any member

## Found by

The project's own journal.

## Symptom

With `LoadTLS`, a call to 127.0.0.1 accepted a member's certificate for 127.0.0.2. So did a Go client whose `ServerName` was that address.

## Cause

`LoadTLS` verifies in `VerifyConnection`, so that it can follow `ca.crt`. crypto/tls passes that function no IP address.

## Fix

A handshake passes its `ServerName`, also an IP address, to `ClientSessionCache.Get`, and later calls `VerifyConnection` on the same
goroutine. `LoadTLS` installs a cache that stores no session, and keeps the address under the goroutine's ID. A handshake without a
`ServerName` passes its connection's remote address, and fails if that is no IP address.

## Test

`TestHTTPCallerRejectsAMemberCertificateForAnotherIPAddress`, `TestConcurrentHandshakesVerifyTheirOwnAddresses`,
`TestHandshakeWithoutAServerNameVerifiesTheRemoteAddress`.

## Cost

A stack trace for each handshake, and a dependence on the order of calls in crypto/tls, which those tests check. A caller that replaces
the cache cannot dial an IP address.

## What failed

Two designs were rejected by argument. The standard verification checks the address, but its `RootCAs` cannot change, so running callers
would fail after a rotation of the authority. Rejecting every IP address breaks all such callers.

At first the cache did not parse a remote address's port, so `tls.Client` without a `ServerName` always failed. A review, by a model, found that.
