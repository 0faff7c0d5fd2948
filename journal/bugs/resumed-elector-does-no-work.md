# A resumed Kubernetes leader kept its record and did no work

## Found by

An independent test of repeated and late writes, by a model.

## Symptom

A leader was paused for its lease duration, and resumed before a rival took over. `LimitToTerm` had ended its work, but the
elector went on renewing, so no candidate worked.

## Cause

The end of the context left the term open, and the adapter accepted the late renewal. An elector calls `OnStartedLeading` only
once.

## Fix

Once a term has ended a context, renewals fail until the elector has stopped leading, which its context or its event shows. The
next write starts a term with a new token.

## Test

`TestLeaderWhoseWorkHasEndedDoesNotRenew`

## Cost

None.
