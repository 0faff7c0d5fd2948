# `Resolve` of a renewal expired after 6 s instead of 20 s

## Found by

An independent test, by a model.

## Symptom

A Go client had no answer from a partition for 15 to 24 s, and then renewed with a value and a timeout of 2 s during an outage.
`Resolve`, 6 to 16 s later, returned `ErrOutcomeExpired`, which is permanent.

## Cause

To [save a probe](../recovery-invariants.md), a renewal used any seen version with which it could retry until its deadline, so up to 27 s old.
A partition drops outcomes 27 s after that version, which left `Resolve` only the remainder. Release 0.4.0 did so only after an overload.

## Fix

An explicit renewal uses only a seen version that was at most 7 s old at the start of the call. A handle's automatic renewal keeps the wider rule, because no user gets its `WriteID`.
The age counts at the start and not at the attempt, so a renewal that has waited through an outage still needs no probe.
Python and Java already probe before a renewal with a value.

## Test

`TestExplicitRenewalProbesForASeenVersionThatSuitsResolve`

## Cost

An explicit renewal that starts over 7 s after its partition's last answer waits for one probe, which the partition's calls share.
In an overload that [ended leases](probe-before-renewal-ends-leases.md), so a renewal for a busy owner keeps the wider rule.
