# Python and Java holders lost leases when their fleet reconnected

## Found by

The full fault scenarios, with holders in both languages.

## Symptom

After a cut of 5 s, 400 Python clients on limited links lost 5,708 of 5,985 leases, and 400 Java clients 4,156 of 6,000.

## Cause

Each silent owner caused its own pings, relays and dials, so the fleet sent five to seven times its usual requests. A reported delay could defer a resend without limit.

## Fix

Both follow [the Go client's rules](../native-reconnection.md): one budget, turns after an isolation, stale reads last, and resends by a renewal's own deadline.

## Test

The conformance cases `lost-renewal`, `isolation` and `retry-budget`, and `python/tests/test_isolation.py`.
