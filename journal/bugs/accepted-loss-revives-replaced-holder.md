# After an accepted loss, the token of a replaced holder worked again

## Found by

An independent test, by a model.

## Symptom

The holders of a key had the tokens 2 and 4, and the surviving copy lacked the second. During the lease delay, a transaction under token 2 succeeded. After a restart in the delay, so did a later renewal.

## Cause

The delay held back only requests that start a TTL. It also assumed that every surviving lease ends within it, but a restart repeats a whole TTL and only the rest of the delay.

## Fix

[The loss ends every token](../ended-tokens.md).

## Test

`TestAcceptedLossEndsTheTokenOfEveryKind`.
