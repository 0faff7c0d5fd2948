# An accepted loss ends every token

## The problem

A restore gives each lease a token that nobody has. An accepted loss kept the surviving copy's tokens, and relied on the lease delay to outlast them. Independent tests on real processes showed three ways around that:
[a write under a replaced token](bugs/accepted-loss-revives-replaced-holder.md), a renewal after a restart in the delay, and [a second claim of a transfer](bugs/accepted-loss-repeats-transfer-token.md).
Each operation had to remember the loss by itself, and only those that start a TTL did.

## Options

They were compared by reasoning. Only the last was built.

| Option | Objection |
|---|---|
| Hold back every request with a token during the delay | A lease can outlast the delay, which can also be 0. |
| Rewrite or delete each lease in the loss's entry | The entry would grow with the partition. A deletion would also free the key of a holder whose TTL exceeds the stated delay. |
| Reject the tokens below `jumpVersion` | It needs no format. But a test copy's repeated raise would end the lock of the running restore, and an upgrade would end the leases that had survived a loss under 0.4.0. |
| **Reject the tokens below a `lossVersion`, which only a loss at cluster version 5 sets** | One value of a byte in the entry, and one item in a snapshot |

`lookUpLease` marks the record, so every comparison of a token sees it. The record stays, and keeps others out until it expires or is revoked with `--immediate`. A revocation still accepts the token, because `session revoke-all` names it.
A keep-alive fails likewise for an etcd lease from before the loss.

The rule only removes successes, so the models in `spec/` are unchanged. The mutant `renewal-in-lease-delay` now removes this rule too, since either one stops that renewal.

## The matrix

`lifecycle_matrix_test.go` has a row for each kind of stored record, and takes each through a snapshot, a split, a loss and a quota. `record_kinds_test.go` of the package `backup` adds backups and restores.
They fail for a space, a field or a kind of list that no row has. Reading the code for them also showed that `LOCK_WAIT` returned a lost grant, and that an acquisition grew without bound in place of an expired lease.

## Cost

A holder whose lease is in the surviving copy loses it even with `--lease-delay 0`, and its key is free only after its TTL or `lease revoke --immediate`. With a delay that covers the TTL, it lost the lease before too.
A write on a lease makes one more comparison. Until the cluster has version 5, a loss keeps the tokens.

## Not covered

A fence in the lost partition can be lower than it was, and so accept a token of another partition's lease that it had rejected. That is the loss of a write, which the operator has accepted.
