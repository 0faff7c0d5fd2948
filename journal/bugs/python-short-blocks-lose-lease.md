# An asyncio program that blocks its loop for 3 s at a time loses a lease of 20 s

## Found by

An independent test of the clients, by a model.

## Symptom

The program calls `time.sleep(3)` and `await asyncio.sleep(0)` in turn. The guide warned only of a block for most of a TTL.

## Cause

A renewal took four iterations of the loop, each with one block: its timer, the write, the read and the future's callback. A handle's deadline counts from the previous renewal's start, so eight blocks had to fit in a TTL.

## Fix

The timer writes its renewals itself, still in one write for each node. The read extends the handle, and sends the next renewal if that is due. Four blocks must now fit in a TTL.
With blocks of 3 s, 4.8 s were left at the least. Blocks of 5 s still lose the lease, and the guide says so. More would need a thread, which is what the blocking client has.

## Test

`test_renewal_needs_one_iteration_for_its_request_and_one_for_its_response`
