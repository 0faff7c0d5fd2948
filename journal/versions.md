# Versions and upgrades

## Problem

Release 0.1.0 accepts a `Hello` with exactly version 1, and nothing tells a process what the others can read. Several fixes
needed a new handshake field, entry or controller command. The upgrade test could not have caught a mistake in any of them:
it took the earlier binary from a variable that CI never set, and so upgraded a binary to itself.

## Two versions, not one

A *protocol version* belongs to a connection, and is negotiated in its handshake. That is not enough for log entries and
controller commands: they are stored, and a process that is down today reads them tomorrow. So those follow a *cluster version*
in the controller's replicated state.

| Option for raising it | Verdict |
|---|---|
| An operator's command, as CockroachDB allows | Keeps the way back open for longer. But fixes of wrong answers depend on the version, and an operator who follows the 0.1.0 manual would never get them. |
| The registry stores each node's version from its `Register` | The first design. A 0.1.0 member applies the same entry without the field, so the members' states would differ, and its snapshot would erase the field. |
| The leader raises it from the nodes' reports and the members' messages | Chosen. Reports are soft state, so nothing new is replicated before the change itself. |

Reports can be outdated: a node can restart with the old binary while the change is in flight. So the change names the revision at
which it was proposed, and is skipped if any node has registered since. The opposite order, a registration that was proposed before
the change and commits after it, is checked when the registration is applied. The change itself has format 2, so a member that was
downgraded in between stops, and does not skip it silently.

A process that is down blocks the change, because it may return with either binary.

## The test

`go test ./audit -run RollingUpgrade -upgrade` builds 0.1.0 from the history. It upgrades six of seven servers, rolls them back, upgrades all,
and restarts all at version 2: once under 0.1.0's clients and commands, and once under today's. The first run had 26 restarts and
about 28,500 operations in each half, a longest wait of 109 ms, and no violation. Both records go to 0.1.0's checker, since today's has
rules that 0.1.0's servers break.

## Two faults of the environment

Both were missed because every test started its servers the same way: in a temporary directory, with a log file.

- A data directory on tmpfs accepts `O_DSYNC` and `fdatasync`, and keeps nothing. The check uses the nearest existing ancestor, so that
  a rejection creates no directory.
- Go ends a process on `SIGPIPE` only for descriptors 1 and 2, so no socket test showed it. The test of a blocked log used an
  `io.Writer` in the test's process.
