package io.github.epochkv;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * The silence of all nodes, and the order in which the client returns to its owners afterwards. A whole fleet then has
 * calls for each owner, which would overflow the nodes' links. So the owners take turns, as fast as they answer.
 */
final class Isolation {
    /** The remaining time of a call counts up to the default TTL. */
    static final long MAX_REMAINING_TIME = 20 * Clock.SECOND;

    private static final long ISOLATION_DELAY = Clock.SECOND;
    /** Without an answer, the next owner gets its turn after its share of a renewal period, and at most MAX_TURN_TIME. */
    private static final long RETURN_TIME = 5 * Clock.SECOND;
    private static final long MAX_TURN_TIME = Clock.SECOND;
    /** A call waits for its owner's turn for at most a quarter of its remaining time. */
    private static final long MAX_WAIT_DIVISOR = 4;
    private static final long STALE_AGE = 500 * Clock.MILLISECOND;

    private final Pool pool;
    private final EventLoop loop;
    private final EventLoop.Timer turnTimer;
    /** The time by which each waiting owner gets its turn. */
    private final Map<Peer, Long> turnDeadlines = new HashMap<>();
    /** The first failure of a node since the last response of any node. */
    private long silentSince = Clock.NEVER;
    /** The end of the last isolation, or 0. */
    private long endedAt;
    private Peer awaitedOwner;
    private long nextTurnAt;
    private int turnCount;

    Isolation(Pool pool) {
        this.pool = pool;
        loop = pool.loop;
        turnTimer = loop.createTimer(this::advanceTurns);
    }

    boolean isActive() {
        return loop.now - silentSince >= ISOLATION_DELAY;
    }

    /** If peer has been silent since a recent isolation, its failure starts no further one, whose end would clear its suspicion again. */
    void recordFailure(Peer peer) {
        if (peer.getHeardAt() >= endedAt || loop.now - endedAt > MAX_REMAINING_TIME) {
            silentSince = Math.min(silentSince, loop.now);
        }
    }

    /** Precedes each response. If several nodes have been silent, an isolation explains that. */
    void recordResponse(Link sender, boolean wasSenderSilent) {
        boolean hasEnded = isActive() && (wasSenderSilent || pool.listPeers().stream().filter(peer -> peer.lastError != null).count() > 1);
        silentSince = Clock.NEVER;
        if (hasEnded) {
            endedAt = loop.now;
            nextTurnAt = 0;
            turnCount = 0;
            pool.listPeers().forEach(peer -> peer.recordIsolationEnd(sender instanceof DatagramLink));
            pool.listener.handleIsolationEnd();
        }
    }

    /** Makes the calls for owner, of which one has deadline, wait for its turn. */
    void addCall(Peer owner, long deadline) {
        turnDeadlines.merge(owner, loop.now + Math.min(deadline - loop.now, MAX_REMAINING_TIME) / MAX_WAIT_DIVISOR, Math::min);
        turnTimer.set(loop.now);
    }

    /** Reports whether call must wait for its owner's turn. A newer call waits with the earlier ones. */
    boolean isWaiting(Call call) {
        boolean isWaiting = !turnDeadlines.isEmpty() && turnDeadlines.containsKey(call.route.getOwner());
        if (isWaiting && call.startedAt == loop.now) {
            addCall(call.route.getOwner(), call.deadline);
        }
        return isWaiting;
    }

    /** Reports whether call is a read that yields to all other calls, which it does for half of the time that it had left. */
    boolean isStale(Call call) {
        return call.startedAt < endedAt - STALE_AGE && !call.request.isWrite && !call.request.hasPriority && call.request.waitMillis == 0
                && loop.now < endedAt + Math.min(call.deadline - endedAt, MAX_REMAINING_TIME) / 2;
    }

    void recordOutcome(Peer owner) {
        if (owner == awaitedOwner) {
            awaitedOwner = null;
            nextTurnAt = 0;
            turnTimer.set(loop.now);
        }
    }

    private void advanceTurns() {
        for (Peer owner : turnDeadlines.keySet().stream().sorted(Comparator.comparingLong(turnDeadlines::get)).toList()) {
            long turnAt = Math.min(nextTurnAt, turnDeadlines.get(owner));
            if (loop.now < turnAt) {
                turnTimer.set(turnAt);
                return;
            }
            turnDeadlines.remove(owner);
            awaitedOwner = owner;
            nextTurnAt = loop.now + Math.min(RETURN_TIME / (++turnCount + turnDeadlines.size()), MAX_TURN_TIME);
            pool.listener.wakeCalls();
        }
    }
}
