# A void version change stopped every controller member after a downgrade

## Found by

An independent test of upgrades, by a model.

## Symptom

`status` showed cluster version 1, and yet 0.1.0 exited with "command at index 23 has format version 2".

## Cause

A registration that applied first voided the version change, whose command already had the new format.

## Fix

No version change is proposed while a registration is, and no registration joins its command.

## Test

`TestRegistrationCausesNoCommandOfAnUnreachedVersion`.

## Cost

None.
