# A large Java put waits for 12 s before it uses a relay

## Found by

An independent test of the clients under packet loss and partial cuts, by a model.

## Symptom

Only the client's packets to the owner are dropped. A put of 1 MB took 12.3 and 12.9 s, although a partial cut may cost 10 s at most. Small puts take 1.3 s, as this one did before [the fix for slow links](java-repeats-large-put.md).

## Cause

`Engine.checkAttempt` uses a relay only after `uploadEndsAt`, which assumes 80 KiB a second, whatever the link has shown.

## Fix

None yet, and none was tried. A shorter limit would repeat the put on slower links again. A fix needs evidence of the upload's progress.

## Test

None. It is a [known issue](../../docs/known-issues.md#a-large-java-put-waits-long-for-a-relay).
