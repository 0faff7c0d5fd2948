package io.github.epochkv;

/** What the client knows about one address. It chooses between the connection and the datagram session. */
final class Peer {
    /** After a window, a pause or an isolation, delays are more likely from load, so pings and their timeouts come later. */
    static final long BUSY_DURATION = 10 * Clock.SECOND;

    /** A busy client is cheaper on a connection. Packets take this many unanswered requests, or more until that is open. */
    private static final int DATAGRAM_LOAD = 128;
    private static final int MAX_DATAGRAM_LOAD = 512;
    /** While the connection has this many, it takes all requests, so that they share its writes. */
    private static final int CONNECTION_LOAD = 32;
    private static final long LARGE_RESPONSE_MEMORY = 10 * Clock.SECOND;
    private static final long REFUSAL_MEMORY = 2 * Clock.SECOND;
    private static final long MIN_FALLBACK_DELAY = 500 * Clock.MILLISECOND;
    private static final long MAX_FALLBACK_DELAY = 7 * Clock.SECOND;
    /** While a connection works, a failed join is repeated this rarely. */
    private static final long REJOIN_INTERVAL = 30 * Clock.SECOND;
    private static final long MAX_CONNECTION_IDLE_TIME = 30 * Clock.SECOND;
    private static final long BUSY_DELAY = Clock.SECOND;
    /** A node ends a session after two minutes without a packet. */
    private static final long MAX_SESSION_IDLE_TIME = 100 * Clock.SECOND;

    final String address;
    final TcpLink connection;
    final DatagramLink datagrams;
    final Throttle throttle;
    final KnownAddresses knownAddresses = new KnownAddresses();
    /** The last failure since a link has become usable, or null. */
    volatile EpochKvException lastError;
    long failedAt;
    long failingSince;
    /** The last time at which a search for a responsive node has dialed or pinged this one. */
    long contactedAt;
    /** Until this time, other nodes are preferred for route queries. */
    long avoidedUntil;
    /** A node that has been shown to reach this one while the client does not, or null. */
    Peer relay;

    private final EventLoop loop;
    private final Tickets tickets;
    private final Budget budget;
    private long busyUntil;
    /** The last end of an isolation by a packet. Earlier silence is no sign that UDP is blocked. */
    private long packetsResumedAt;
    /** It is true if silence over UDP has caused the current dial. */
    private boolean isFallback;
    private long failedJoinAt;

    Peer(Pool pool, String address) {
        this.address = address;
        loop = pool.loop;
        tickets = pool.tickets;
        budget = pool.budget;
        throttle = new Throttle(loop);
        connection = new TcpLink(pool, this);
        datagrams = new DatagramLink(pool, this);
    }

    /** Returns a link that can carry a query now, or null. */
    Link findUsableLink() {
        return datagrams.isUsable() && !(connection.isUsable() && hasLargeResponses()) ? datagrams : findUsableConnection();
    }

    /** Returns the link for the next attempt of call. If none is usable, it starts to open one, and returns null. */
    Link selectLink(Call call) {
        if (!tickets.isValid() || !datagrams.canCarry(call.request) || !call.request.isWrite && hasLargeResponses()) {
            openConnection(0);
            return findUsableConnection();
        }
        tickets.renewIfDue(this);
        if (!datagrams.isUsable()) {
            long fallbackDelay = Math.min(Math.max((call.deadline - call.startedAt) / 3, MIN_FALLBACK_DELAY), MAX_FALLBACK_DELAY);
            open(call.startedAt, fallbackDelay);
            return findUsableConnection();
        }
        if (datagrams.attemptCount >= DATAGRAM_LOAD || connection.attemptCount >= CONNECTION_LOAD) {
            openConnection(0);
            return connection.isUsable() || datagrams.attemptCount >= MAX_DATAGRAM_LOAD ? findUsableConnection() : datagrams;
        }
        return datagrams;
    }

    boolean canOpen() {
        return findUsableLink() == null && (tickets.prefersDatagrams() ? datagrams.canOpen() : connection.canOpen());
    }

    long getHeardAt() {
        return Math.max(connection.heardAt, datagrams.heardAt);
    }

    /** Reports whether the node's last failure stands. The end of an isolation clears lastError, but is no sign of life of this node. */
    boolean isSilent() {
        return lastError != null || getHeardAt() < failedAt;
    }

    /** Follows a probe that has reached this node through newRelay. */
    void recordRelay(Peer newRelay) {
        if (lastError == null && isSilent()) {
            datagrams.suspect();
        }
        relay = newRelay;
    }

    boolean isClosed() {
        return connection.isClosed() && datagrams.isClosed();
    }

    /**
     * Starts to open a link for small requests. UDP may be blocked once they have waited for half of fallbackDelay since
     * startTime. A congested node gets all of it, because its load can explain the silence, and a handshake adds to that.
     */
    void open(long startTime, long fallbackDelay) {
        long maxSilence = budget.isCongested() ? fallbackDelay : fallbackDelay / 2;
        if (tickets.isValid() && (!connection.isUsable() || loop.now - failedJoinAt > REJOIN_INTERVAL)) {
            datagrams.open();
        }
        if (!tickets.prefersDatagrams() || loop.now - datagrams.refusedAt < REFUSAL_MEMORY) {
            openConnection(0);
        } else if (loop.now - Math.max(startTime, Math.max(packetsResumedAt, datagrams.heardAt)) > maxSilence
                && connection.canOpen() && tickets.admitFallback()) {
            openConnection(fallbackDelay / 4);
        }
    }

    long getBusyDelay() {
        return loop.now < busyUntil ? BUSY_DELAY : 0;
    }

    void markBusy() {
        busyUntil = loop.now + BUSY_DURATION;
        budget.congestedUntil = busyUntil;
    }

    /** The isolation explains the node's silence until now. A connection stays suspected, because TCP is still backing off. */
    void recordIsolationEnd(boolean isEndedByPacket) {
        markBusy();
        throttle.recordIsolationEnd();
        failingSince = loop.now;
        connection.restartSuspicion();
        if (isEndedByPacket) {
            packetsResumedAt = loop.now;
            datagrams.clearSuspicion();
        }
    }

    void closeLinks() {
        connection.close();
        datagrams.close();
    }

    /** Closes a connection that UDP can replace, and a session that the node is about to end. */
    void closeUnusedLinks() {
        if (connection.isUsable() && loop.now - connection.heardAt > MAX_CONNECTION_IDLE_TIME && tickets.prefersDatagrams()
                && connection.attemptCount == 0) {
            connection.close();
        }
        if (datagrams.needsNewSession() || datagrams.isUsable() && loop.now - datagrams.heardAt > MAX_SESSION_IDLE_TIME) {
            datagrams.close();
        }
    }

    /** Follows a response that was too large for packets. */
    void recordLargeResponse() {
        datagrams.largeResponseAt = loop.now;
        openConnection(0);
    }

    void recordRecovery(Link link) {
        lastError = null;
        relay = null;
        if (isFallback && link == connection) {
            isFallback = false;
            tickets.recordBlocking();
        } else if (isFallback && link == datagrams) {
            isFallback = false;
            connection.close();
        }
    }

    void recordFailure(Link link, EpochKvException error) {
        failedJoinAt = link == datagrams && link.isOpening() ? loop.now : failedJoinAt;
        if (link != datagrams || !connection.isUsable()) {
            failingSince = isSilent() ? failingSince : loop.now;
            failedAt = loop.now;
            lastError = error;
        }
    }

    private Link findUsableConnection() {
        return connection.isUsable() ? connection : null;
    }

    private boolean hasLargeResponses() {
        return loop.now - datagrams.largeResponseAt < LARGE_RESPONSE_MEMORY;
    }

    /** handshakeDelay is 0 unless silence over UDP is the cause. */
    private void openConnection(long handshakeDelay) {
        if (connection.canOpen()) {
            isFallback = handshakeDelay != 0;
            connection.handshakeDelay = handshakeDelay;
            connection.open();
        }
    }
}
