# Expensive requests delayed a node's heartbeats

## Found by

An independent review of the kinds of bugs, by a model.

## Symptom

Retries, watch polls and queries of lease history each caused failovers of healthy owners. Those scans have their own fixes.

## Cause

An iteration took 512 requests whatever they cost, and members' messages waited behind it.

## Fix

An iteration also ends after the group of 32 requests in which it passes 50 ms.

## Test

`TestExpensiveRequestsEndAnIterationEarly`.

## Cost

One clock read for 32 requests.
