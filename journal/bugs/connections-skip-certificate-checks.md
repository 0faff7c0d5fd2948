# Some connections skip a check of the node's certificate

## Found by

A review of the project's own records, by a model.

## Symptom

A resumed TLS session accepts any member under the dialed name. Python keeps a connection after the node's certificate has expired.
Trigger: A name leads to another member than its own, or a node's certificate expires while a Python client is connected.

## Cause

A resumption has no certificate, and the cluster key stands for the name. Python checks only when a connection opens, or its own files change.

## Fix

**Open.** None is proposed.

## Test

`TestResumedSessionRequiresTheDialedName` is an expected failure. Python has none. The journal has [the resumption](../ticket-review.md) and [the Python client](../python-client.md).
