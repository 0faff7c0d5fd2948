package io.github.epochkv;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/** The live handles of a client. It ends those whose leases a request gives up, or an answer shows as ended. */
final class LeaseTable {
    private static final int RENEWAL_GROUP_SIZE = 64;
    private static final long RELEASE_RETRY_DELAY = 512 * Clock.MILLISECOND;
    private static final long EXCLUSIVE_GROUP_ID = 0;

    private final Engine engine;
    /** The handles of each key, in groups by {@link #getGroupId}. */
    private final Map<String, Map<Long, List<Lease>>> leasesByKey = new HashMap<>();
    private final long phase = ThreadLocalRandom.current().nextLong(Clock.NEVER / 2);

    LeaseTable(Engine engine) {
        this.engine = engine;
    }

    void add(Lease lease) {
        leasesByKey.computeIfAbsent(lease.getKey(), key -> new HashMap<>(2)).computeIfAbsent(getGroupId(lease), id -> new ArrayList<>(1)).add(lease);
    }

    void remove(Lease lease) {
        leasesByKey.computeIfPresent(lease.getKey(), (key, groups) -> {
            groups.computeIfPresent(getGroupId(lease), (id, leases) -> leases.remove(lease) && leases.isEmpty() ? null : leases);
            return groups.isEmpty() ? null : groups;
        });
    }

    void endAll(EpochKvException cause) {
        leasesByKey.values().stream().flatMap(groups -> groups.values().stream()).flatMap(List::stream)
                .toList().forEach(lease -> lease.end(cause));
    }

    /** Returns the client's own random part of period. */
    long getPhase(long period) {
        return phase / period % period;
    }

    /** Rounds latestTime down, by less than half of period, to a time at which other renewals can share a packet. */
    long alignRenewal(long latestTime, long period) {
        long interval = period / Math.max(2, Integer.highestOneBit(leasesByKey.size() / RENEWAL_GROUP_SIZE)) + 1;
        return latestTime - (latestTime + phase) % interval;
    }

    /** Ends the handles that request can free. Its answer would come too late, because the next holder's can precede it. */
    void observeStart(Request request) {
        if (request.operation.isRelease()) {
            endHandle(request, request.key, request.token, ErrorCode.LEASE_RELEASED);
        }
        for (Transaction.Step step : request.steps) {
            if (step.operation() != null && step.operation().isRelease()) {
                endHandle(request, step.key(), step.token(), ErrorCode.LEASE_RELEASED);
            }
        }
    }

    void observeOutcome(Request request, Response response) {
        if (leasesByKey.isEmpty() || request.operation == Operation.RESOLVE) {
            return;
        }
        Entry entry = response.entry;
        if (response.status == Status.LEASE_LOST || response.status == Status.OK && response.isReplayOfEndedLease()) {
            endHandle(request, request.key, request.token, ErrorCode.LEASE_LOST);
        } else if (request.operation == Operation.GET) {
            observeState(request.key, response.status == Status.OK ? entry.version : response.commitVersion, entry.token);
        } else if (response.status == Status.LEASE_HELD) {
            observeState(entry.key, entry.token, entry.token); // A token is the version at which its lease began.
        }
        for (long index : response.failedTokenConditions) {
            Transaction.Step condition = request.steps.get((int) index);
            endHandle(request, condition.key(), condition.token(), ErrorCode.LEASE_LOST);
        }
        for (Event event : response.events) {
            if (event.type() == Event.Type.RELEASE || event.type() == Event.Type.EXPIRE) {
                endHandle(request, event.entry().key, event.entry().token, ErrorCode.LEASE_LOST);
            }
            observeState(event.entry().key, event.entry().version, event.entry().token);
        }
    }

    /**
     * Frees the lease with token, or removes the waiter with ticket, and passes the first call to handler.
     * No TTL frees a lease in a session, so that call is repeated until it has an outcome or the session ends.
     */
    void giveBack(String key, long clusterId, long token, long ticket, LeaseOptions options, Consumer<Call> handler) {
        Request request = new Request(ticket == 0 ? Operation.LEASE_RELEASE : Operation.LOCK_CANCEL, key);
        request.clusterId = clusterId;
        request.token = ticket == 0 ? token : 0;
        request.arguments.putNumber(Request.TICKET, ticket);
        Call call = new Call(request, engine.loop.now + options.ttl, ended -> {
            handler.accept(ended);
            if (!ended.hasOutcome()) {
                giveBackLater(key, clusterId, token, ticket, options);
            }
        });
        call.skipsBarriers = true;
        engine.start(call);
    }

    /** Follows a failure to free a lease. */
    void giveBackLater(String key, long clusterId, long token, long ticket, LeaseOptions options) {
        if (options.session != null && options.session.isValid()) {
            engine.loop.createTimer(() -> giveBack(key, clusterId, token, ticket, options, ended -> { }))
                    .set(engine.loop.now + Clock.addJitter(RELEASE_RETRY_DELAY));
        }
    }

    /** A key can have any number of shared handles, so each token has its own group. */
    private static long getGroupId(Lease lease) {
        return lease.isShared() ? lease.getToken() : EXCLUSIVE_GROUP_ID;
    }

    private List<Lease> getGroup(String key, long groupId) {
        return leasesByKey.getOrDefault(key, Map.of()).getOrDefault(groupId, List.of());
    }

    private void endHandle(Request request, String key, long token, ErrorCode code) {
        List<Lease> candidates = new ArrayList<>(getGroup(key, EXCLUSIVE_GROUP_ID));
        candidates.addAll(getGroup(key, token));
        for (Lease lease : candidates) {
            if (lease.getToken() == token && (request.clusterId == 0 || request.clusterId == lease.clusterId)) {
                lease.end(lease.createError(code));
            }
        }
    }

    /** Ends the exclusive handles that began before version and lack token, which key had at version. */
    private void observeState(String key, long version, long token) {
        for (Lease lease : getGroup(key, EXCLUSIVE_GROUP_ID)) {
            if (lease.getToken() < version && lease.getToken() != token) {
                lease.end(lease.createError(ErrorCode.LEASE_LOST));
                observeState(key, version, token); // The list has changed.
                return;
            }
        }
    }
}
