# A cancelled lock call lets the next overtake earlier ones

## Found by

An independent test of the gateway, by a model.

## Symptom

At a round trip of 300 ms, the fourth of five calls was cancelled, and the fifth overtook earlier ones in 8 of 8 rounds. 0.2.0 kept their order.

## Cause

A cancelled call leaves [`lockOrder`](bug-probe-wait-reorders-lock-calls.md) while its predecessors still wait, so its successor has no predecessor.

## Fix

Open, and none was tried, for lack of time. The successor should inherit the predecessor, without keeping the cancelled handler running.

## Test

The expected failure `TestCancelledLockCallKeepsTheOrderOfOthers`.
