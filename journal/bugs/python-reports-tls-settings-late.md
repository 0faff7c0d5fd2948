# The Python client reports wrong TLS settings late

## Found by

[An independent test of the native clients](../testing-the-native-clients.md), by a model.

## Symptom

A call without a certificate, with one for a plaintext cluster, or with another authority failed only at its timeout. A `lock` without a timeout waited for ever.

## Cause

Every failed dial counted as an unavailable node.

## Fix

A call raises `PermissionDeniedError` once each endpoint, or each copy of its key, has failed a dial since the call began, one of them in TLS, and no node responds.
Earlier failures do not count, so a corrected certificate works at once. Renewals, releases, resolutions and unknown writes keep trying.

## Test

`test_wrong_tls_settings_end_a_call_without_a_timeout`.
