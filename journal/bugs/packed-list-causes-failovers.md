# A huge packed list caused failovers

## Found by

An independent test of rights, tenants and limits, by a model.

## Symptom

`SUBSCRIBE`s with 5,000,000 partitions on 24 connections failed over a healthy node.

## Cause

The check before decoding counted a packed list as one element. The node then decoded 40 MB twice while all shards were suspended.

## Fix

The check counts packed elements, up to the limit of 65,536. It runs in the server that nodes and controller members share, so a controller decodes no longer list either.

## Test

`TestOversizedPackedListIsRejectedBeforeItIsDecoded`.

## Cost

None.
