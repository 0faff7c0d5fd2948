# A distant client used no relay

## Found by

An independent check of recorded requests, by a model.

## Symptom

A busy Go client, 260 ms from three healthy nodes, was cut from one of them for 30 s. Its calls for that owner waited throughout, and it lost 6 to 15 of 32 leases.

## Cause

It sought a relay only while other answers were prompt, so that an overload causes no relaying. Every outcome after 250 ms or more counted as load.

## Fix

Slow answers suffice once the owner has been suspected for 3 s, unless it has greeted a new connection, or a responding node asks for pauses.

## Test

`TestBusyClientWithSlowAnswersFindsARelay`, with long paths and with slow commits. Its waits fell from over 31 s to between 4.5 and 6.6 s.

## Cost

In that state, queries about the owner do not come from the retry budget. A client still seeks no relay while another node asks it for pauses.
That part is open: in the expected failure `TestClientThatIsAskedForPausesFindsARelay`, calls wait for the whole cut of 30 s.
The condition keeps probes and relayed requests off an overloaded cluster. Its removal needs overload runs on real processes, and was not tried.

## What failed

Without the exception for a greeting, a client sent further queries during a reconnection (`TestGreetingOfARedialedOwnerEndsTheFailoverQueries`).
