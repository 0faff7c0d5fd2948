# A wildcard listener answers UDP from another address

## Found by

An independent test of the code's assumptions, by a model.

## Symptom

The first Java call to such a node waits for over 4 s.
Trigger: A node listens on all addresses, and advertises another than its preferred source address.

## Cause

The socket neither receives nor sets the local address of a packet, so the route selects it. Java's connected socket drops such answers.

## Fix

**Open.** Proposed: Use `IP_PKTINFO` and `IPV6_PKTINFO`.

## Test

`TestWildcardListenerAnswersFromTheAddressOfTheRequest` is an expected failure.
