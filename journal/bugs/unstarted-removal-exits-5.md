# `controller remove` exited with 5 although nothing had changed

## Found by

An independent test of the controller, by a model.

## Symptom

`--lost` for a live member at its connection limit ended with status 5 after 15 s.

## Cause

Every timeout counted as an unknown outcome, also one in the listing of the group or in the checks.

## Fix

Only a failure from the first declaration or the removal on is unknown.

## Test

`TestControllerRemovalThatTimesOutBeforeAnyChangeExitsWith1`.

## Cost

None.
