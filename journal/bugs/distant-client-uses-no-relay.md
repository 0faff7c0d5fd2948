# A distant client used no relay

## Found by

An independent check of recorded requests, by a model.

## Symptom

A busy Go client, 260 ms from three healthy nodes, was cut from one of them for 30 s. Its calls for that owner waited throughout, and it lost 6 to 15 of 32 leases.

## Cause

It sought a relay only while other answers were prompt, so that an overload causes no relaying. Every outcome after 250 ms or more counted as load.

## Fix

Slow answers suffice once the owner has been suspected for 3 s, unless it has greeted a new connection.
If a responding node asks for pauses, the client only probes the two replicas every 3 s, and its other queries still come from the retry budget.

## Test

`TestBusyClientWithSlowAnswersFindsARelay`, with long paths and with slow commits. Its waits fell from over 31 s to between 4.5 and 6.6 s.
In `TestClientThatIsAskedForPausesFindsARelay`, they fell from the whole cut of 30 s to between 3.5 and 6.5 s.

## Cost

In that state, queries about the owner do not come from the retry budget. An overloaded owner that is silent for that long gets two probes from each of its clients every 3 s.

## What failed

Without the exception for a greeting, a client sent further queries during a reconnection (`TestGreetingOfARedialedOwnerEndsTheFailoverQueries`).
