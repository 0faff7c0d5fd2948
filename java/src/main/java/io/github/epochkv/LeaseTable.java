package io.github.epochkv;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The live handles of a client. It ends those whose leases a request gives up, or an answer shows as ended. */
final class LeaseTable {
    private static final int RENEWAL_GROUP_SIZE = 64;
    private static final long EXCLUSIVE_GROUP_ID = 0;

    final Orphans orphans;

    private final Engine engine;
    /** The handles of each key, in groups by {@link #getGroupId}. */
    private final Map<String, Map<Long, List<Lease>>> leasesByKey = new HashMap<>();
    private final long phase = ThreadLocalRandom.current().nextLong(Clock.NEVER / 2);

    LeaseTable(Engine engine) {
        this.engine = engine;
        orphans = new Orphans(engine);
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

    /**
     * Ends the handles that request can free. Its answer would come too late, because the next holder's can precede it.
     * Returns those leases, each of which needs {@link Orphans#endRelease}.
     */
    List<Orphans.LeaseId> observeStart(Request request) {
        List<Orphans.LeaseId> released = List.of();
        if (request.operation.isRelease() && request.token != 0 || request.operation == Operation.LOCK_CANCEL) {
            released = beginRelease(request, request.key, request.token, released);
        }
        for (Transaction.Step step : request.steps) {
            if (step.operation() != null && step.operation().isRelease() && step.token() != 0) {
                released = beginRelease(request, step.key(), step.token(), released);
            }
        }
        return released;
    }

    /** Is {@link #observeStart} for a request that this client does not send. */
    void observeUnsent(Request request) {
        observeStart(request).forEach(id -> orphans.endRelease(id, false));
    }

    /** Returns released with the lease. */
    private List<Orphans.LeaseId> beginRelease(Request request, String key, long token, List<Orphans.LeaseId> released) {
        for (Lease lease : findHandles(request, key, token)) {
            lease.endByRequest();
        }
        Orphans.LeaseId id = new Orphans.LeaseId(key, token);
        orphans.beginRelease(id);
        return Stream.concat(released.stream(), Stream.of(id)).toList();
    }

    boolean hasHandle(String key, long token) {
        return Stream.concat(getGroup(key, EXCLUSIVE_GROUP_ID).stream(), getGroup(key, token).stream()).anyMatch(lease -> lease.getToken() == token);
    }

    /** Reports whether a give-back could free a lease that has a handle, or an unfinished release or resumption. */
    private boolean isInUse(String key, long token, long ticket) {
        if (token != 0) {
            return hasHandle(key, token) || orphans.hasCall(new Orphans.LeaseId(key, token));
        }
        // The token of a ticket is not lower than it, and only a resumption gives it a second handle.
        return orphans.listResumptions(key).stream().anyMatch(resumption -> resumption.getToken() >= ticket)
                || leasesByKey.getOrDefault(key, Map.of()).values().stream().flatMap(List::stream)
                        .anyMatch(lease -> lease.isResumed && lease.getToken() >= ticket);
    }

    void observeOutcome(Request request, Response response) {
        if (leasesByKey.isEmpty() || request.operation == Operation.RESOLVE) {
            return;
        }
        Entry entry = response.entry;
        if (response.status == Status.LEASE_LOST || response.status == Status.OK && response.isReplayOfEndedLease()) {
            endAsLost(request, request.key, request.token);
        } else if (request.operation == Operation.GET) {
            observeState(request.key, response.status == Status.OK ? entry.version : response.commitVersion, entry.token);
        } else if (response.status == Status.LEASE_HELD) {
            observeState(entry.key, entry.token, entry.token); // A token is the version at which its lease began.
        }
        for (long index : response.failedTokenConditions) {
            Transaction.Step condition = request.steps.get((int) index);
            endAsLost(request, condition.key(), condition.token());
        }
        for (Event event : response.events) {
            if (event.type() == Event.Type.RELEASE || event.type() == Event.Type.EXPIRE) {
                endAsLost(request, event.entry().key, event.entry().token);
            }
            observeState(event.entry().key, event.entry().version, event.entry().token);
        }
    }

    /**
     * Frees the lease with token, or removes the waiter with ticket, and tells handler whether the first call has removed a waiter.
     * No TTL frees a lease in a session, so that call is repeated until it has an outcome or the session ends.
     */
    void giveBack(String key, long clusterId, long token, long ticket, LeaseOptions options, Consumer<Boolean> handler) {
        if (isInUse(key, token, ticket)) {
            handler.accept(false);
            giveBackLater(key, clusterId, token, ticket, options);
            return;
        }
        Request request = new Request(ticket == 0 ? Operation.LEASE_RELEASE : Operation.LOCK_CANCEL, key);
        request.clusterId = clusterId;
        request.token = ticket == 0 ? token : 0;
        request.arguments.putNumber(Request.TICKET, ticket);
        Call call = new Call(request, engine.loop.now + options.ttl, ended -> {
            handler.accept(ended.error == null && ended.response.ticket != 0); // Only that removal is answered with its ticket.
            if (ended.error != null && !ended.error.isLeaseGone()) {
                giveBackLater(key, clusterId, token, ticket, options);
            }
        });
        call.skipsBarriers = true;
        engine.start(call);
    }

    /** Follows a failure to free a lease. */
    private void giveBackLater(String key, long clusterId, long token, long ticket, LeaseOptions options) {
        if (options.session != null && options.session.isValid() && !hasHandle(key, token)) {
            engine.loop.createTimer(() -> giveBack(key, clusterId, token, ticket, options, hasRemovedWaiter -> { }))
                    .set(engine.loop.now + Clock.addJitter(Orphans.RELEASE_RETRY_DELAY));
        }
    }

    /** A key can have any number of shared handles, so each token has its own group. */
    private static long getGroupId(Lease lease) {
        return lease.isShared() ? lease.getToken() : EXCLUSIVE_GROUP_ID;
    }

    private List<Lease> getGroup(String key, long groupId) {
        return leasesByKey.getOrDefault(key, Map.of()).getOrDefault(groupId, List.of());
    }

    private List<Lease> findHandles(Request request, String key, long token) {
        List<Lease> handles = new ArrayList<>(getGroup(key, EXCLUSIVE_GROUP_ID));
        handles.addAll(getGroup(key, token));
        handles.removeIf(lease -> lease.getToken() != token || request.clusterId != 0 && request.clusterId != lease.clusterId);
        return handles;
    }

    private void endAsLost(Request request, String key, long token) {
        findHandles(request, key, token).forEach(lease -> lease.end(lease.createError(ErrorCode.LEASE_LOST)));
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
