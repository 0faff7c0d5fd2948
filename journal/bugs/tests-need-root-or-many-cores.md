# `go test ./...` failed without root, and nearly timed out on 2 cores

## Found by

A run of the README's test command as an unprivileged user on 2 cores, with an empty build cache, by a model.

## Symptom

`TestDroppedConnectionIsReplacedWhileOtherResponsesArrive` failed with "operation not permitted". The package `audit` took
594 and 639 s; `go test` kills a package after 660 s. CI showed neither, since it has root and 32 cores.

## Cause

The test dropped packets with a socket filter, for which this kernel requires `CAP_NET_ADMIN` on a TCP socket. The upgrade test
compiles both releases, with all their dependencies, and restarts each server several times.

## Fix

The test sets `IP_MINTTL`, which needs no privilege. The upgrade test is unchanged, and has its own step, `.ci/run upgrade`.

## Test

The same run. Without the client's `TCP_USER_TIMEOUT` of 4 s, the changed test still fails.

## Cost

`go test ./...` no longer tests an upgrade.
