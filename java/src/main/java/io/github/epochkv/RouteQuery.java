package io.github.epochkv;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/** A series of ROUTES requests, of which one at a time is awaited. It chooses the node to ask, and searches for one if none responds. */
final class RouteQuery {
    private static final long MIN_RETRY_DELAY = 20 * Clock.MILLISECOND;
    private static final long MAX_RETRY_DELAY = 250 * Clock.MILLISECOND;
    private static final long DIAL_INTERVAL = 250 * Clock.MILLISECOND;
    private static final long FALLBACK_DELAY = 4 * Clock.SECOND;
    private static final long AVOIDANCE_DURATION = 2 * Clock.SECOND;
    /** For this long after an unanswered request, only a node that has responded since is suitable. */
    private static final long SEARCH_DURATION = 10 * Clock.SECOND;
    /** A search pings an open session as rarely as it repeats a failed join. */
    private static final long SEARCH_PING_INTERVAL = 4 * Clock.SECOND;
    private static final int MAX_REJECTION_COUNT = 3;
    private static final int SUITABLE_RANK = 4;

    private final Pool pool;
    private final EventLoop loop;
    private Link source;
    private long callId;
    private long sentAt;
    private long dueAt;
    /** The send time of the last request that has had no answer, or 0. */
    private long unansweredAt;
    private long retryAt;
    private int failureCount;
    private Peer contacted;

    RouteQuery(Pool pool) {
        this.pool = pool;
        this.loop = pool.loop;
    }

    /** Returns the link for the next request, or null if that must wait. doubted is the route in question, or null. */
    Link selectSource(Route doubted, Collection<Route> cachedRoutes) {
        if (source != null && (!source.isUsable() || loop.now >= dueAt + source.getTimeout())) {
            source.ping();
            source.peer.avoidedUntil = loop.now + AVOIDANCE_DURATION;
            unansweredAt = sentAt;
            source = null;
        }
        if (source == null ? loop.now < retryAt : !isUnproven(source)) {
            return null;
        }
        Link best = findBestLink(doubted);
        if (best == null || rankLink(best, doubted) < SUITABLE_RANK) {
            contactNextNode(doubted, cachedRoutes);
        }
        return source == null ? best : null;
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
        sentAt = loop.now;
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
        boolean isSuitable = memberIndex != 0 && loop.now >= link.peer.avoidedUntil && !isUnproven(link);
        return (isSuitable ? SUITABLE_RANK : 0) + (memberIndex > 0 ? 2 : 0) + (loop.now - link.heardAt < Link.OVERDUE_DELAY ? 1 : 0);
    }

    /** Reports whether the fault that has left a recent request unanswered can have cut link too. */
    private boolean isUnproven(Link link) {
        return link.heardAt < unansweredAt && loop.now - unansweredAt < SEARCH_DURATION;
    }

    /** Returns the open link of peer that a search should ping now, or null. A suspected connection has a ping in its queue. */
    private Link findUntestedLink(Peer peer) {
        Link link = peer.findUsableLink();
        link = link == null && peer.datagrams.isSuspected() ? peer.datagrams : link;
        return link != null && isUnproven(link) && loop.now - peer.contactedAt >= SEARCH_PING_INTERVAL ? link : null;
    }

    /** Dials or pings one node in each interval, and keeps the earlier dials. A replica comes first, and a node that has just failed last. */
    private void contactNextNode(Route doubted, Collection<Route> cachedRoutes) {
        if (contacted != null && !contacted.isClosed()
                && loop.now < contacted.contactedAt + DIAL_INTERVAL * (contacted.connection.isHandshaking() ? 4 : 1)) {
            return;
        }
        Set<Peer> candidates = new LinkedHashSet<>(doubted == null ? Set.of() : doubted.members);
        candidates.addAll(pool.endpoints);
        cachedRoutes.forEach(route -> candidates.addAll(route.members));
        pool.retainPeers(candidates);
        Comparator<Peer> order = Comparator.comparingLong(
                peer -> Math.max(peer.isSilent() ? peer.failedAt : 0, peer.getHeardAt() < peer.contactedAt ? peer.contactedAt : 0));
        candidates.stream().filter(peer -> peer.canOpen() || findUntestedLink(peer) != null).min(order).ifPresent(peer -> {
            if (peer.canOpen()) {
                peer.open(peer.lastError == null ? loop.now : peer.failingSince, FALLBACK_DELAY);
            } else {
                findUntestedLink(peer).send(new Request(Operation.PING, "")); // It has no timeout, so it causes no suspicion and no further pings.
            }
            peer.contactedAt = loop.now;
            contacted = peer;
        });
    }
}
