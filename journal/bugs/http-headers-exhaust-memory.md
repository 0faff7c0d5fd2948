# Partial HTTP requests exhaust a server's memory

## Found by

An independent test of rights, tenants and limits, by a model.

## Symptom

About 1,800 requests with 63 KiB of short headers and an unsent body crashed a controller member or a node.

## Cause

Headers counted toward no bound, and 9,000 of them take 1.2 MiB once they are parsed.

## Fix

Each HTTP connection counts its headers toward `--max-buffered-bytes`, with 128 bytes for each line, while they arrive and until the
request ends. Headers that do not fit get 429, and a stalled request is closed if others need its memory.

## Test

`TestHTTPHeadersAreCounted`, `TestFullBuffersRejectOnlyLargeHeaders`.

## Cost

A mutex for each read and write, and a pass over each request's headers.
