# After an accepted loss, a transfer was claimed again with its old token

## Found by

An independent test, by a model.

## Symptom

The holders of a key had the tokens 2, 3 and 6. After the loss, `lease claim` returned 3.

## Cause

A claim returns a stored token, and the surviving copy had the offer without its claim. A lock that a handoff has granted is returned in the same way.

## Fix

[The loss ends every token](../ended-tokens.md), those of offers and grants included.

## Test

`TestAcceptedLossEndsTheTokenOfEveryKind`, in its rows `offer`, `grant` and `shared grant`.
