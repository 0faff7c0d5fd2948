# A wildcard listener answers UDP from another address

## Found by

An independent test of the code's assumptions, by a model.

## Symptom

The first Java call to such a node waits for over 4 s.
Trigger: A node listens on all addresses, and advertises another than its preferred source address.

## Cause

The socket neither receives nor sets the local address of a packet, so the route selects it. Java's connected socket drops such answers.

## Fix

From its third join on, Java uses a socket that is not connected, as Go always does. It connects that again if the accept comes from the dialed address, since only a connected socket reports a closed port.
Java also kept one time for "UDP is blocked", which any node's packet reset, so that several blocked nodes got a connection only every 4 s. Once one connection has shown a block, the others now need no such pause for 10 s.

A node's socket with a wildcard address receives each packet's destination with `IP_PKTINFO` or `IPV6_PKTINFO`. Refusals and resets leave from that address,
and a session's packets from that of its join. Other sockets pass no such option.

## Test

`TestWildcardListenerAnswersFromTheAddressOfTheRequest` and `TestSessionAnswersFromTheAddressOfItsJoin`.
`PathTest.nodeMayAnswerPacketsFromAnotherAddress` covers Java.
