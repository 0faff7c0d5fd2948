# A Python lock that was granted can be reported as not applied

## Found by

A comparison of the manual's pages, by a model. Promise 4 says that a write never applies after a definite error, and the Python guide says that a failed `lock` can have held the lease.

## Symptom

The answer to a grant is lost, and the `timeout` of `lock` passes. The call raises `UnavailableError`, although a watch has shown the acquisition.

## Cause

`Acquisition.wait_for_lock` turns every timeout into `UnavailableError`, also one with an unknown outcome. [The Go client had that bug too](failed-lock-was-granted.md).

## Fix

**Open,** and none was tried. It would raise `OutcomeUnknownError` unless the withdrawal shows that the waiter was never granted. Programs that catch only `UnavailableError` would need an upgrade step.

## Test

`test_granted_lock_is_not_reported_as_not_applied`, an expected failure.
