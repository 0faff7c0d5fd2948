package io.github.epochkv;

import java.net.ProtocolException;
import java.security.cert.X509Certificate;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Holds the ticket with which a client joins nodes over UDP, and decides when silence justifies a connection instead.
 * A fleet must not make a TLS handshake with every node when an outage ends, so those dials are rare until one has shown that UDP is blocked.
 */
final class Tickets {
    private static final int MAX_TICKET_BYTES = 1180;
    private static final long MIN_FETCH_INTERVAL = Clock.SECOND;
    private static final long MIN_FIRST_JOIN_TIMEOUT = 250 * Clock.MILLISECOND;
    private static final long FALLBACK_INTERVAL = 4 * Clock.SECOND;
    private static final long BLOCKING_MEMORY = 10 * Clock.SECOND;

    final boolean isEnabled;
    /** It is null until a node has issued one, and after its end. */
    Ticket current;

    private final Pool pool;
    private final EventLoop loop;
    /** The connection that was opened only to get a ticket, or null. */
    private TcpLink fetcher;
    private long fetchAt;
    /** From this time on, UDP counts as blocked. Any packet makes it Clock.NEVER. */
    private long blockedAt;
    /** The time that the first join may take before that, or 0 once it has been sent. */
    private long firstJoinTimeout;
    private long fallbackAt;
    /** The last time at which a connection has shown that UDP is blocked, perhaps only toward some nodes. */
    private long blockingSeenAt;

    /** issuerChain is null without TLS. */
    record Ticket(byte[] sealed, byte[] secret, long renewAt, long expiresAt, X509Certificate[] issuerChain) {
    }

    Tickets(Pool pool, boolean isEnabled) {
        this.pool = pool;
        this.loop = pool.loop;
        this.isEnabled = isEnabled;
    }

    boolean isValid() {
        current = current != null && loop.now < current.expiresAt ? current : null;
        return current != null;
    }

    /** Reports whether small requests should wait for a datagram session, and open no connection. */
    boolean prefersDatagrams() {
        return isValid() && loop.now < blockedAt;
    }

    /** Reports whether a request that has waited in vain for a session may open a connection now. */
    boolean admitFallback() {
        boolean isAdmitted = loop.now >= fallbackAt || loop.now - blockingSeenAt < BLOCKING_MEMORY;
        fallbackAt = isAdmitted ? loop.now + Clock.addJitter(FALLBACK_INTERVAL) : fallbackAt;
        return isAdmitted;
    }

    void recordJoin() {
        blockedAt = firstJoinTimeout == 0 ? blockedAt : loop.now + firstJoinTimeout;
        firstJoinTimeout = 0;
    }

    void recordPacket() {
        blockedAt = Clock.NEVER;
    }

    /** Follows the greeting on a connection that silence has caused. */
    void recordBlocking() {
        blockedAt = loop.now;
        blockingSeenAt = loop.now;
    }

    void renewIfDue(Peer peer) {
        if (loop.now >= current.renewAt) {
            fetchTicket(peer);
        }
    }

    /** Asks peer for a new ticket, unless that has just been tried or a handshake is in progress. */
    void fetchTicket(Peer peer) {
        if (loop.now >= fetchAt + (peer.lastError == null ? 0 : MIN_FETCH_INTERVAL) && (fetcher == null || !fetcher.isHandshaking())) {
            closeFetcher();
            fetchAt = loop.now + Clock.addJitter(MIN_FETCH_INTERVAL);
            fetcher = new TcpLink(pool, peer);
            fetcher.open();
        }
    }

    /** Takes the Ticket of api/ticket.proto, or null, that a node of the client's cluster has sent on link. */
    void handleOffer(TcpLink link, Decoder offer) throws ProtocolException {
        if (link == fetcher || current == null || loop.now >= current.renewAt) {
            if (current == null) {
                blockedAt = Clock.NEVER;
                firstJoinTimeout = Math.max(MIN_FIRST_JOIN_TIMEOUT, 2 * (loop.now - link.openedAt));
            }
            current = offer == null ? null : decodeTicket(offer, link);
        }
        if (link == fetcher) {
            closeFetcher();
        }
    }

    /** Takes the ticket from a rejection at a node's connection limit. That completes a fetch, and closes its link. */
    void handleLimitRejection(TcpLink link, Response.Greeting greeting) throws ProtocolException {
        if (link == fetcher && greeting.ticket() != null && pool.acceptCluster(greeting.clusterId())) {
            handleOffer(link, greeting.ticket());
        }
    }

    /** Discards ticket, unless it has been replaced. */
    void revokeTicket(Ticket ticket) {
        current = current == ticket ? null : current;
    }

    void discardTicket() {
        current = null;
        closeFetcher();
    }

    private void closeFetcher() {
        if (fetcher != null) {
            fetcher.close();
            fetcher = null;
        }
    }

    private Ticket decodeTicket(Decoder input, TcpLink link) throws ProtocolException {
        byte[] sealed = Entry.NO_BYTES;
        byte[] secret = Entry.NO_BYTES;
        long lifetime = 0;
        while (input.hasRemaining()) {
            switch (input.readField()) {
                case 1 -> sealed = input.getBytes();
                case 2 -> secret = input.getBytes();
                case 3 -> lifetime = Math.min(input.getNumber(), Integer.MAX_VALUE) * Clock.MILLISECOND;
                default -> { }
            }
        }
        // The node has measured the lifetime after the dial. The margin is for the difference between the nodes' clocks.
        long renewAt = loop.now + (long) (lifetime * ThreadLocalRandom.current().nextDouble(0.5, 0.75));
        long expiresAt = link.openedAt + lifetime - lifetime / 16;
        return sealed.length > MAX_TICKET_BYTES ? null : new Ticket(sealed, secret, Math.min(renewAt, expiresAt), expiresAt, link.serverChain);
    }
}
