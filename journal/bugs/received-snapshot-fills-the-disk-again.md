# After a full disk, a replica filled it again and again with a received snapshot

## Found by

An independent test of 0.4.0, by a model.

## Symptom

A replica with one copy of 254 MiB, on 856 MiB, never caught up, and stopped the writes of its node every 2 to 3 s.

## Cause

The old snapshot, the reserve and the received snapshot did not fit together. Only a saved snapshot took the reserve's space. The failure freed the reserve, the node wrote it again, and the transfer restarted.

## Fix

A received snapshot shrinks the reserve like a saved one, and the reserve does not grow until the receipt ends. Both also do so for 10 minutes after a lack of space, whatever the quota says,
because other files can have taken the room that the quota promises.

The reserve shrinks only by the size of the copy that is replaced. Lending it to a copy that is new would leave no room to write it again, and the node would take no writes for good.

## Test

`TestReceivedSnapshotTakesTheSpaceOfTheReserve`, whose larger quota fails without the 10 minutes. In the original case, the replica catches up in 2 s.
