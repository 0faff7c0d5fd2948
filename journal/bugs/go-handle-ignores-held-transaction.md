# A Go handle stayed valid after a transaction or a holder's list showed its loss

## Found by

A review of the code, by a model.

## Symptom

After a revocation, `Err` was nil until the next renewal, although `ListLeases` for the handle's holder lacked the key, or a transaction
had failed with `ErrLeaseHeld` at the successor's lease or after a true `IfAbsent` of the key.

## Cause

A handle did not store its holder. A transaction's `LEASE_HELD` names its key only in the message.

## Fix

A holder's list ends that holder's handles that it skips. `LEASE_HELD` shows that all conditions are true, and describes
the key that the request writes without a token, if there is only one.

## Test

`TestListOfItsHolderEndsTheLease`, `TestTransactionThatMeetsTheSuccessorEndsTheLease`, `TestAnswerThatShowsAnAbsenceEndsTheLease`

## Cost

Each handle stores its holder, and a holder's list scans the client's handles.

## Left open at first

With several such keys, the client would need the failed operation's index, for which the response has no field. A guess could end a valid handle.
`TestTransactionOfSeveralKeysThatMeetsTheSuccessorEndsTheLease` is an expected failure.

## Outcome

The response now has `failed_operation_number`, and the test passes. An index costs two bytes in a stored outcome, where the key could cost 1 KiB.
The rule for a single unguarded key stays for owners of 0.3.0, which send no index. The Python client never had this bug:
after such a failure it reads each key of the transaction for which it has a handle.
