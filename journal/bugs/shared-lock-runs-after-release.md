# The command of a shared `lock` ran on after its release

## Found by

An independent test, by a model.

## Symptom

Another process released the token of `lock --permits 1`. Its command ran beside the next one for up to 28 s, with a TTL of 2 min.

## Cause

`lock` watched only an exclusive key, because the events of a shared one name no token.

## Fix

It watches a shared key too, and checks its token with a read after each event, at most ten times a second. Both commands now run for 0.2 s, the grace period.
A revocation that is not immediate has no event. It shows at the next renewal, and the permit stays taken until then.

## Test

`TestReleaseEndsTheCommandOfThatHolderWithoutRenewal`.
