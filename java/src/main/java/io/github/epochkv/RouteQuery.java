package io.github.epochkv;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/** A series of ROUTES requests, of which one at a time is awaited. It chooses the node to ask, and dials one if none responds. */
final class RouteQuery {
    private static final long MIN_RETRY_DELAY = 20 * Clock.MILLISECOND;
    private static final long MAX_RETRY_DELAY = 250 * Clock.MILLISECOND;
    private static final long DIAL_INTERVAL = 250 * Clock.MILLISECOND;
    private static final long FALLBACK_DELAY = 4 * Clock.SECOND;
    private static final long AVOIDANCE_DURATION = 2 * Clock.SECOND;
    private static final int MAX_REJECTION_COUNT = 3;
    private static final int SUITABLE_RANK = 4;

    private final Pool pool;
    private final EventLoop loop;
    private Link source;
    private long callId;
    private long dueAt;
    private long retryAt;
    private int failureCount;
    private Peer dialed;
    private long dialedAt;

    RouteQuery(Pool pool) {
        this.pool = pool;
        this.loop = pool.loop;
    }

    /** Returns the link for the next request, or null if that must wait. doubted is the route in question, or null. */
    Link selectSource(Route doubted, Collection<Route> cachedRoutes) {
        if (source != null && source.isUsable() && loop.now < dueAt + source.getTimeout()) {
            return null;
        } else if (source != null) {
            source.ping();
            source.peer.avoidedUntil = loop.now + AVOIDANCE_DURATION;
            source = null;
        }
        if (loop.now < retryAt) {
            return null;
        }
        Link best = findBestLink(doubted);
        if (best == null || rankLink(best, doubted) < SUITABLE_RANK) {
            dialNextNode(doubted, cachedRoutes);
        }
        return best;
    }

    /** Ties are broken at random, so that the clients of a failed zone spread over all other nodes. */
    Link findBestLink(Route doubted) {
        Link best = null;
        double bestRank = -1;
        for (Peer peer : pool.listPeers()) {
            Link link = peer.findUsableLink();
            double rank = link == null ? -1 : rankLink(link, doubted) + ThreadLocalRandom.current().nextDouble();
            if (rank > bestRank) {
                best = link;
                bestRank = rank;
            }
        }
        return best;
    }

    boolean isFirstAttempt() {
        return failureCount == 0;
    }

    void send(Link link, Request request) {
        link.send(request);
        source = link;
        callId = request.callId;
        dueAt = loop.now + request.waitMillis * Clock.MILLISECOND;
        retryAt = loop.now + Clock.computeBackoff(MIN_RETRY_DELAY, MAX_RETRY_DELAY, failureCount++);
    }

    /** Ends the awaited request, and returns true, if response answers it. */
    boolean acceptAnswer(Response response, boolean hasLearned) {
        if (source == null || response.callId != callId) {
            return false;
        }
        if (hasLearned) {
            failureCount = 0;
            retryAt = 0;
        } else if (response.status != Status.OK && failureCount >= MAX_REJECTION_COUNT) {
            source.peer.avoidedUntil = loop.now + AVOIDANCE_DURATION;
        }
        source = null;
        return true;
    }

    /** A replica is told of a change first, and a node that has just responded has not failed with the owner. */
    private int rankLink(Link link, Route doubted) {
        int memberIndex = doubted == null ? -1 : doubted.members.indexOf(link.peer);
        return (memberIndex != 0 && loop.now >= link.peer.avoidedUntil ? SUITABLE_RANK : 0) + (memberIndex > 0 ? 2 : 0)
                + (loop.now - link.heardAt < Link.OVERDUE_DELAY ? 1 : 0);
    }

    /** Staggers the dials, and keeps the earlier ones. A replica comes first, and a node that has just failed comes last. */
    private void dialNextNode(Route doubted, Collection<Route> cachedRoutes) {
        if (dialed != null && dialed.isOpening() && loop.now < dialedAt + DIAL_INTERVAL * (dialed.connection.isHandshaking() ? 4 : 1)) {
            return;
        }
        Set<Peer> candidates = new LinkedHashSet<>(doubted == null ? Set.of() : doubted.members);
        candidates.addAll(pool.endpoints);
        cachedRoutes.forEach(route -> candidates.addAll(route.members));
        pool.retainPeers(candidates);
        Comparator<Peer> order = Comparator.comparingLong(peer -> peer.lastError == null ? 0 : peer.failedAt);
        candidates.stream().filter(Peer::canOpen).min(order).ifPresent(peer -> {
            peer.open(peer.lastError == null ? loop.now : peer.failingSince, FALLBACK_DELAY);
            dialed = peer;
            dialedAt = loop.now;
        });
    }
}
