# Restored leases expired before the cluster opened

## Found by

An independent test of the operator's tools, by a model.

## Symptom

A restore of 20 s reported 100 leases with a TTL of 5 s, and the first list afterwards had 18.

## Cause

Lease clocks ran while the cluster awaited its restore and served nobody.

## Fix

They stand still in that phase. A test copy has no such phase: it serves from the start, so each lease keeps others out for its whole TTL.

## Test

`TestRestoredLeaseLastsUntilTheClusterOpens`.

## Cost

None.
