# A resumed TLS session accepted any member under the dialed name

## Found by

[A review of tickets](../ticket-review.md), by a model.

## Symptom

A Go client that had a TLS session accepted another member than the one whose name it had dialed. A full handshake rejects that.

## Cause

Sessions were sealed with the cluster key, so that they resumed at every node, and a resumption shows no certificate.

## Fix

No server resumes a session, which also protects the clients of 0.4.0. A check of the name would have left resumption only for reconnections to one node,
and a former member could still have forged sessions. [The design of the keys](../short-lived-keys.md#tls-resumption) has the cost.

## Test

`TestServerResumesNoTLSSession`. It replaces the expected failure `TestResumedSessionRequiresTheDialedName`, whose functions no longer exist.
