# An unknown release applied after its client had read the lease as held

## Found by

An independent test of the Go client, by a model.

## Symptom

`Release` with an ended context returned `ErrUnknown`. A `Get` of the same client showed the lease, and the release applied
afterwards.

## Cause

Only a call that ends as unknown blocked its key. The release goes on after its caller has left, and so did the withdrawal of a
cancelled `Lock`.

## Fix

`Session.Abandon` blocks the key until such a call has ended.

## Test

`TestUnknownReleaseHoldsBackReadsOfItsKey`, `TestReadWaitsForAbandonedRelease`, `TestReadWaitsForUnconfirmedWithdrawal`

## Cost

None.
