package io.github.epochkv;

import java.util.List;

/** The cached state of one partition. */
final class Route {
    final long partition;
    long epoch;
    /** The first member is the owner. */
    List<Peer> members;
    String ownerName;
    /** The highest commit version that the client has received, at seenAt. */
    long seenVersion;
    long seenAt;
    boolean isProbing;
    /** It is true from a redirect without a newer route to the next outcome or change. */
    boolean isRedirecting;
    /** It is true once the table no longer has the route. */
    boolean isReplaced;
    /** These belong to Budget: the retries that need no token, and the position of the last one among those of all routes. */
    int retryCreditCount;
    long retryNumber;

    Route(long partition) {
        this.partition = partition;
    }

    Peer getOwner() {
        return members.get(0);
    }
}
