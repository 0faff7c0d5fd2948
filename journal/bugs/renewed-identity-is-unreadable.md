# After the manual's renewal of a certificate, a deployed node cannot start

## Found by

An independent test of ordinary use, by a model.

## Symptom

The node goes on serving, and exits with "tls.key: permission denied" at its next start.
Trigger: Root moves the new files as in [security.md](../../docs/operations/security.md#renewal-and-revocation), and the node runs as the user `epochkv`.

## Cause

`mv` keeps root as the owner of a key with mode 0600.

## Fix

The page uses `install -o epochkv`, as the deployment does, also for the authority's replacement.

## Test

`TestRenewalOfACertificateInTheManualKeepsTheOwnerOfTheKey`. It only reads the commands.
