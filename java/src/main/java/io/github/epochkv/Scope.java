package io.github.epochkv;

/** The key or the prefix of a list or a watch. */
record Scope(String key, boolean isPrefix) {
    /** The partition of a request that the engine answers with the root partitions as its children. */
    static final long ALL_PARTITIONS = -1;

    Scope {
        Keys.encode(key); // An invalid key fails here, and not on the event loop.
    }

    /** Returns ALL_PARTITIONS, or 0 if all keys of the scope have one routing key. */
    long getFirstPartition() {
        return isPrefix && Keys.findTag(Keys.encode(key)) == null ? ALL_PARTITIONS : 0;
    }

    long computeChecksum() {
        long hash = Xxh3.computeHash(Keys.encode(key));
        return isPrefix ? ~hash : hash;
    }

    Request createRequest(Operation operation, long clusterId, long partition) {
        Request request = new Request(operation, key);
        request.arguments.putFlag(Request.IS_PREFIX, isPrefix);
        request.clusterId = clusterId;
        request.addressedPartition = partition;
        return request;
    }
}
