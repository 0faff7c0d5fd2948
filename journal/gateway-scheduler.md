# The gateway on the node's scheduler

This replaces the classes and the shedder of [gateway-connections.md](gateway-connections.md). [Load control](../docs/internals/load-control.md#http-and-grpc) states the rules.
