# Concurrent reads of large values caused failovers

## Found by

A lead from [the same stall for relayed reads](relayed-reads-block-the-owner.md), repeated on real processes.

## Symptom

With bursts of 500 to 600 gets of 1 MiB, or of 256 transactions that read 4 MiB, a healthy owner was failed over in 3 of 4 runs of 10 s.
The clients and all six servers shared three cores of a busy machine.

## Cause

One confirmation can release 96 MiB of responses. The partition's queue and the iteration's reply batch each held them in one buffer, which
was copied at each growth. The batch alone allocated five times their size. That iteration took up to 1 s, in which the node sent no heartbeat.
The members' loop could also copy such a batch to the outboxes, or wait for the loop that did.

## Fix

A queued response from 2 KiB on, and each reply beyond a batch's first 1 MiB, has a pooled buffer of its own. Only the clients' loops copy such a batch.
In 8 runs of that kind no peer became unreachable. The longest iteration took 350 ms in one, and at most 165 ms in the others.

## Test

`TestQueuedLargeResponsesAreNotCopiedAgain`, `TestLargeRepliesOfOneIterationAreCopiedOnce` and `TestLargeRepliesAreLeftToTheClientsLoop`.

## Cost

Two pool operations for each such response.

## What failed

Nothing. An iteration still copies all released responses once.
