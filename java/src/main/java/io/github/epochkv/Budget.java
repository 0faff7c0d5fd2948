package io.github.epochkv;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;

/** Bounds all requests other than the first attempts of calls, as "The budget" in docs/internals/protocol.md describes. */
final class Budget {
    private static final double QUERY_TOKEN_COUNT = 16;
    private static final long QUERY_INTERVAL = 250 * Clock.MILLISECOND;
    private static final double RETRY_TOKEN_COUNT = 40;
    private static final long RETRY_INTERVAL = 200 * Clock.MILLISECOND;
    private static final double RETRY_TOKENS_PER_OUTCOME = 0.1;
    /** A retry that succeeds admits this many more of its partition, so that its backlog follows within a few round trips. */
    private static final int CREDITS_PER_SUCCESS = 3;
    private static final int MAX_CREDIT_COUNT = 1024;
    /** While nodes are congested, the buckets fill this many times slower. */
    private static final int CONGESTION_SLOWDOWN = 4;
    private static final Comparator<Call> RETRY_ORDER = Comparator.<Call, Boolean>comparing(call -> !call.request.hasPriority)
            .thenComparingLong(call -> call.dueAt);

    /** The end of the time for which some node counts as busy. */
    long congestedUntil;

    private final EventLoop loop;
    private final long[] queriedAt = new long[Query.values().length];
    private final Map<Route, Queue<Call>> dueRetries = new HashMap<>();
    private double queryTokens = QUERY_TOKEN_COUNT;
    private double retryTokens = RETRY_TOKEN_COUNT;
    private long refilledAt;
    private long retryCount;

    /** Each kind leaves a reserve to the others. Without tokens it may be sent once in intervalCount query intervals. */
    enum Query {
        PING(1, 8, 2), DIAL(2, 4, 8), ROUTES(1, 0, 4), PROBE(1, 0, 4);

        private final int cost;
        private final int reserve;
        private final int intervalCount;

        Query(int cost, int reserve, int intervalCount) {
            this.cost = cost;
            this.reserve = reserve;
            this.intervalCount = intervalCount;
        }
    }

    Budget(EventLoop loop) {
        this.loop = loop;
    }

    boolean isCongested() {
        return loop.now < congestedUntil;
    }

    /** Pays for a query, and returns true, if it may be sent now. */
    boolean admitQuery(Query query) {
        refillBuckets();
        long interval = query.intervalCount * QUERY_INTERVAL * getSlowdown();
        if (queryTokens < query.reserve + query.cost && loop.now < queriedAt[query.ordinal()] + interval) {
            return false;
        }
        queriedAt[query.ordinal()] = loop.now;
        queryTokens = Math.max(queryTokens - query.cost, 0);
        return true;
    }

    void recordResponse() {
        queryTokens = Math.min(queryTokens + 1.0 / getSlowdown(), QUERY_TOKEN_COUNT);
    }

    /** A retry that brings an outcome is free. callCount is the number of active calls. */
    void recordOutcome(Call call, int callCount) {
        retryTokens = Math.min(retryTokens + RETRY_TOKENS_PER_OUTCOME + (call.hasPaidRetry ? 1 : 0), RETRY_TOKEN_COUNT + callCount);
        if (call.hasPaidRetry && !isCongested()) {
            call.route.retryCreditCount = Math.min(call.route.retryCreditCount + CREDITS_PER_SUCCESS, MAX_CREDIT_COUNT);
        }
    }

    /** Offers call to the next releaseRetries. */
    void requestRetry(Call call) {
        dueRetries.computeIfAbsent(call.route, route -> new PriorityQueue<>(RETRY_ORDER)).add(call);
    }

    /** Passes the offered calls for which there are tokens to sender. The partitions take turns, and renewals go first in each. */
    void releaseRetries(Consumer<Call> sender) {
        refillBuckets();
        Queue<Route> routes = new PriorityQueue<>(Comparator.comparingLong(route -> route.retryNumber));
        routes.addAll(dueRetries.keySet());
        for (Route route = routes.poll(); route != null; route = routes.poll()) {
            Call call = dueRetries.get(route).poll();
            if (call != null && call.state == Call.State.ENDED) {
                routes.add(route);
            } else if (call != null && (route.retryCreditCount > 0 || retryTokens >= 1)) {
                retryTokens -= route.retryCreditCount > 0 ? 0 : 1;
                route.retryCreditCount = Math.max(route.retryCreditCount - 1, 0);
                route.retryNumber = ++retryCount;
                routes.add(route);
                call.hasPaidRetry = true;
                sender.accept(call);
            }
        }
        dueRetries.clear();
    }

    private int getSlowdown() {
        return isCongested() ? CONGESTION_SLOWDOWN : 1;
    }

    private void refillBuckets() {
        double elapsed = (double) (loop.now - refilledAt) / getSlowdown();
        refilledAt = loop.now;
        queryTokens = Math.min(queryTokens + elapsed / QUERY_INTERVAL, QUERY_TOKEN_COUNT);
        retryTokens = Math.max(retryTokens, Math.min(retryTokens + elapsed / RETRY_INTERVAL, RETRY_TOKEN_COUNT));
    }
}
