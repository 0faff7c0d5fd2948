package io.github.epochkv;

/** The values of Operation in api/protocol.proto that this client sends. */
enum Operation {
    GET(1), PUT(2), DELETE(3), LEASE_ACQUIRE(4), LEASE_RENEW(5), LEASE_RELEASE(6), LOCK_ENQUEUE(8), LOCK_REFRESH(9),
    LOCK_WAIT(10), LOCK_CANCEL(11), TRANSACTION(12), LIST(13), WATCH(14), RESOLVE(15), PROBE(16), ROUTES(17), PING(32),
    LEASE_TRANSFER(44), LEASE_CLAIM(45);

    final int number;

    Operation(int number) {
        this.number = number;
    }

    boolean isWrite() {
        return switch (this) {
            case GET, LOCK_WAIT, LIST, WATCH, PROBE, ROUTES, PING -> false;
            default -> true;
        };
    }

    /** Reports whether a node serves the operation in the class of renewals, unless its value is large. */
    boolean hasPriority() {
        return switch (this) {
            case GET, PUT, DELETE, LEASE_ACQUIRE, LOCK_ENQUEUE, LOCK_WAIT, TRANSACTION, LIST, WATCH -> false;
            default -> true;
        };
    }

    /** Reports whether the operation, with a token, gives up that lease. */
    boolean isRelease() {
        return this == DELETE || this == LEASE_RELEASE || this == LEASE_TRANSFER;
    }
}
