# A renewal of the authority's certificate with the same key caused failovers

## Found by

An independent test of the operator's tools, by a model.

## Symptom

The members closed their accepted connections.

## Cause

A connection's root had to be in `ca.crt` byte for byte.

## Fix

Otherwise the client's certificate is verified again, once for each version of the files.

## Test

`TestConnectionOutlastsARenewalOfItsAuthority`

## Cost

That verification.
