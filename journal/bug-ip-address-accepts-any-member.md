# A net/http or gRPC caller that dials an IP address accepts any member

## Found by

The project's own journal.

## Symptom

With `LoadTLS`, a call to 127.0.0.1 accepted a member's certificate for 127.0.0.2. The Go client is not affected.

## Cause

`LoadTLS` verifies in `VerifyConnection`, so that it can follow `ca.crt`. crypto/tls passes that function no IP address.

## Fix

None.

## Test

`TestHTTPCallerRejectsAMemberCertificateForAnotherIPAddress`, an expected failure.

## Cost

None.

## What failed

Three designs were rejected by argument. The standard verification checks the address, but its `RootCAs` cannot change, so running callers
would fail after a rotation of the authority. Rejecting every IP address breaks all such callers. `ClientSessionCache` sees the address,
but nothing ties that to one of several concurrent handshakes.
