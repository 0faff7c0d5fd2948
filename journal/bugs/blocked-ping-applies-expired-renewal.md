# An expired `Pipeline` renewal applied if output blocked the ping

## Found by

An independent test of [the gateway's probes](../abandoned-writes.md), by a model.

## Symptom

A watch event of 200 KB filled the send buffer in a cut of 10 s. A renewal with a `timeout_ms` of 5000 then overwrote a later write.

## Cause

The delay was the age of the oldest unanswered ping, and a ping behind a blocked write had not been sent.

## Fix

[The kernel's retransmission timeout](blocking-pipeline-client-loses-its-lease.md) shows the cut, whichever output has caused it.

## Test

`TestPipelineWriteExpiresInACutThatBlocksThePing`, `TestOnlyAPipelineRenewalWithAValueExpiresInACut`.

## Cost

One system call for each periodic ping.

## What failed

Nothing.
