# `lease revoke` printed a token that it did not revoke

## Found by

An independent test of the command line, by a model.

## Symptom

On a contended lock, 5 of 150 outputs named another holder than the revoked one.

## Cause

The command printed a read, and then revoked whichever lease the key had.

## Fix

It revokes with the token that it has read, and reads again if that lease has ended.

## Test

`TestRevokePrintsTheRevokedToken`.

## Cost

On a lock that changes hands within every round trip, the command fails at its timeout.
