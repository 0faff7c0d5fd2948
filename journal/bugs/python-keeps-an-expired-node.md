# Python kept a connection after the node's certificate had expired

## Found by

[The design of the client](../python-client.md) recorded it.

## Symptom

A former member could go on serving a Python client that it had connected.

## Cause

Only the handshake checked the certificate.

## Fix

The client closes a connection within 2 s after any certificate in the node's chain has expired. Java already did, and resumes no session.

## Test

`test_connection_ends_with_the_certificate_of_its_node`
