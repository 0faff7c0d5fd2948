# Republishing after a rollback hid the end of an exclusion

## Found by

An independent test, by a model, as a lead. The controller's model then reproduced it.

## Symptom

After a rollback that raised no doubt, an exclusion that had ended stayed confirmed, although a member knew the later record. An epoch then began with it, so one copy that may lack writes could seal.

## Cause

The leader ends an exclusion if a member reports a higher revision of the partition than the map has. But the first report of any node can make it republish every record, above all lost revisions.

## Fix

From cluster version 5 on, republishing ends each exclusion that no target has fixed. The leader excludes a replica that is still absent again, and waits for a new confirmation.
Raising a doubt instead would change every partition's epoch again for each node that returns late.

## Cost

If the owner fails within about a second of that, the partition can wait for the absent member.

## Test

`TestExclusionWhoseEndWasLostEndsIfAnotherNodeReportsFirst`. The models permit the end of an exclusion at any time before a Begin.
