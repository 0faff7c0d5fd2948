# One scheduler and one window

This replaces the pauses of [pauses.md](pauses.md), except for the packet schedule. [Load control](../docs/internals/load-control.md) states the rules.
