# Transactions, lease reads and etcd reads fetched large values without a reservation

## Found by

The author of the reservation for plain reads, a model, who listed it as a limit.

## Symptom

2,000 callers of `GetLease` on a value of 1 MiB took their gateway to 622 MiB, against 228 MiB for `Get`. Of as many transactions that read 3 MiB, over half ended with 503.

## Cause

Only a plain read [named the room that it had](../large-responses.md).

## Fix

`GetLease` and a transaction without writes do so too, the latter from cluster version 5 on. An etcd read of single keys accepts 64 KiB, and is repeated for a larger result with the weight of a range, of which 8 are in flight.
`LeaseLeases` counts its pages toward the node's buffers.

The same floods now take the gateway to 214 and 224 MiB, and the excess gets 429. A flood of etcd reads took 332 MiB before and 299 MiB after, and most of its calls still time out.

## Test

`TestOwnerSendsOnlyTheValuesThatHaveRoom`, `TestOnlyATransactionWithoutWritesOmitsLargeResults`, `TestFewReadsOfALargeValueAreInFlight`. `LeaseLeases` has none for its reservation.

## Cost

Such a read takes a second round trip inside the cluster above 16 KiB, or above 64 KiB for etcd's API. `GetLease` reports an owner's overload as `Get` does, where it waited.
