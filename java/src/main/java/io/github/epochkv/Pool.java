package io.github.epochkv;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** The nodes that a client knows, and the cluster to which they must belong. */
final class Pool {
    private static final long CHECK_INTERVAL = 2 * Clock.SECOND;

    final EventLoop loop;
    final Listener listener;
    /** It is null without TLS. */
    final Credentials credentials;
    final Tickets tickets;
    final Budget budget;
    final Isolation isolation;
    final Map<String, Peer> peers = new LinkedHashMap<>();
    final List<Peer> endpoints;
    /** It is 0 until a node has answered, unless the program has set it. */
    long clusterId;
    boolean hasReachedCluster;
    long lastCallId;

    private final EventLoop.Timer checkTimer;

    /** Receives what happens on the links. */
    interface Listener {
        void handleResponse(Link link, Response response);

        void handleLinkEnd(Link link);

        /** Follows any change that can let a waiting call proceed. */
        void wakeCalls();

        void handleIsolationEnd();

        /** Follows the replacement of a cluster that the client has used. */
        void handleSuccession(EpochKvException cause);
    }

    Pool(EventLoop loop, Listener listener, List<String> addresses, long clusterId, Credentials credentials, boolean usesDatagrams) {
        this.loop = loop;
        this.listener = listener;
        this.clusterId = clusterId;
        this.credentials = credentials;
        tickets = new Tickets(this, usesDatagrams);
        budget = new Budget(loop);
        isolation = new Isolation(this);
        endpoints = addresses.stream().map(this::getPeer).toList();
        checkTimer = loop.createTimer(this::checkLinks);
        checkTimer.set(loop.now + CHECK_INTERVAL);
    }

    Peer getPeer(String address) {
        return peers.computeIfAbsent(address, absent -> new Peer(this, address));
    }

    Collection<Peer> listPeers() {
        return peers.values();
    }

    /** Forgets the disconnected nodes that are not in current. */
    void retainPeers(Set<Peer> current) {
        peers.values().removeIf(peer -> peer.isClosed() && !current.contains(peer));
    }

    /** Reports whether a node that names the cluster reportedId, or none, may be used. The first ID is kept. */
    boolean acceptCluster(long reportedId) {
        if (reportedId != 0 && (clusterId == 0 || clusterId == reportedId)) {
            clusterId = reportedId;
            hasReachedCluster = true;
        }
        return reportedId == 0 || reportedId == clusterId;
    }

    /** Changes to the cluster that a restore has declared the successor of the client's. */
    void followSuccessor(long successorId) {
        String message = String.format("a restore has replaced cluster %016x by %016x", clusterId, successorId);
        clusterId = successorId;
        closeLinks();
        if (hasReachedCluster) {
            listener.handleSuccession(new EpochKvException(ErrorCode.WRONG_CLUSTER, message));
        }
    }

    void closeLinks() {
        tickets.discardTicket();
        List.copyOf(peers.values()).forEach(Peer::closeLinks);
    }

    /** Returns the rejection of a certificate if all candidates have failed since startTime, one of them in that way. */
    static EpochKvException findDenial(List<Peer> candidates, long startTime) {
        EpochKvException denial = null;
        for (Peer peer : candidates) {
            if (peer.lastError == null || peer.failedAt < startTime) {
                return null;
            }
            denial = peer.lastError.getCode() == ErrorCode.PERMISSION_DENIED ? peer.lastError : denial;
        }
        return denial;
    }

    /** Also closes the links whose server's certificate has expired, or whose authority has left ca.crt. */
    private void checkLinks() {
        checkTimer.set(loop.now + CHECK_INTERVAL);
        Map<X509Certificate[], Consumer<String>> closers = new HashMap<>();
        for (Peer peer : peers.values()) {
            peer.closeUnusedLinks();
            addCloser(closers, peer.connection);
            addCloser(closers, peer.datagrams);
        }
        Tickets.Ticket ticket = tickets.current;
        if (ticket != null && ticket.issuerChain() != null) {
            closers.merge(ticket.issuerChain(), message -> tickets.revokeTicket(ticket), Consumer::andThen);
        }
        if (!closers.isEmpty()) {
            loop.workers.io.execute(() -> closers.forEach(this::verifyChain));
        }
    }

    private static void addCloser(Map<X509Certificate[], Consumer<String>> closers, Link link) {
        X509Certificate[] chain = link.serverChain;
        if (chain != null) {
            closers.merge(chain, message -> {
                if (link.serverChain == chain) {
                    link.fail(ErrorCode.UNAVAILABLE, message);
                }
            }, Consumer::andThen);
        }
    }

    private void verifyChain(X509Certificate[] chain, Consumer<String> closer) {
        try {
            credentials.verifyServer(chain);
        } catch (CertificateException e) {
            loop.execute(() -> closer.accept(e.toString()));
        }
    }
}
