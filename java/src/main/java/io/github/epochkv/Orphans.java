package io.github.epochkv;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The leases whose handles a request has ended, although that request may not free them. For one TTL the caller can repeat
 * its request, or resume the lease. Then it expires, or is released if it is attached.
 * No release starts while a caller uses the lease: see journal/bugs/release-behind-resumed-handle.md. Only the event loop uses this class.
 */
final class Orphans {
    static final long RELEASE_RETRY_DELAY = 512 * Clock.MILLISECOND;

    private final Engine engine;
    private final Map<LeaseId, Orphan> orphans = new HashMap<>();
    /** The number of unfinished calls that can free each lease. */
    private final Map<LeaseId, Integer> releaseCounts = new HashMap<>();
    /** The unfinished resumptions of each key. */
    private final Map<String, List<Acquisition>> resumptions = new HashMap<>();

    /** The token is 0 for a LOCK_CANCEL, which frees whatever token its ticket has been granted. */
    record LeaseId(String key, long token) { }

    private final class Orphan {
        private final Lease lease;
        private final LeaseId id;
        private final EventLoop.Timer timer = engine.loop.createTimer(this::handleTimer);

        private Orphan(Lease lease, LeaseId id) {
            this.lease = lease;
            this.id = id;
        }

        private void remove() {
            timer.set(Clock.NEVER);
            orphans.remove(id, this);
            lease.needsRelease = false;
        }

        private void handleTimer() {
            if (!lease.hasLiveSession() && !hasCall(id) || engine.leases.hasHandle(id.key(), id.token())) {
                remove();
            } else if (!hasCall(id)) { // Otherwise the end of that call restarts the timer.
                // A later renewal must not succeed while the release can still apply.
                Barriers.Barrier barrier = engine.barriers.add(List.of(id.key()));
                Call release = new Call(lease.createRequest(Operation.LEASE_RELEASE), Clock.NEVER, ended -> {
                    engine.removeBarrier(barrier);
                    if (orphans.get(id) == this) {
                        timer.set(engine.loop.now + Clock.addJitter(RELEASE_RETRY_DELAY));
                    }
                });
                release.skipsBarriers = true;
                engine.start(release);
            }
        }
    }

    Orphans(Engine engine) {
        this.engine = engine;
    }

    /** Follows the end of the handle lease. */
    void add(Lease lease, long delay) {
        orphans.computeIfAbsent(new LeaseId(lease.getKey(), lease.getToken()), id -> new Orphan(lease, id)).timer.set(engine.loop.now + delay);
    }

    /** Precedes a call that can free the lease, which then needs {@link #endRelease}. */
    void beginRelease(LeaseId id) {
        releaseCounts.merge(id, 1, Integer::sum);
        beginCall(id);
        listResumptions(id.key()).forEach(resumption -> resumption.observeReleaseStart(id.token()));
    }

    /** If the outcome is unknown, a barrier holds back the resumptions that continue here. */
    void endRelease(LeaseId id, boolean hasLeaseEnded) {
        releaseCounts.computeIfPresent(id, (same, count) -> count == 1 ? null : count - 1);
        endCall(id, hasLeaseEnded);
        List.copyOf(listResumptions(id.key())).forEach(Acquisition::observeReleaseEnd);
    }

    void beginResumption(String key, Acquisition resumption) {
        resumptions.computeIfAbsent(key, absent -> new ArrayList<>()).add(resumption);
        beginCall(new LeaseId(key, resumption.getToken()));
    }

    void endResumption(String key, Acquisition resumption, boolean hasHandle) {
        resumptions.computeIfPresent(key, (same, list) -> list.remove(resumption) && list.isEmpty() ? null : list);
        endCall(new LeaseId(key, resumption.getToken()), hasHandle);
    }

    List<Acquisition> listResumptions(String key) {
        return resumptions.getOrDefault(key, List.of());
    }

    /** Reports whether an unfinished call can free the lease. */
    boolean isReleasing(String key, long token) {
        return releaseCounts.containsKey(new LeaseId(key, token)) || releaseCounts.containsKey(new LeaseId(key, 0));
    }

    /** Reports whether an unfinished call frees or resumes the lease by its token. */
    boolean hasCall(LeaseId id) {
        return releaseCounts.containsKey(id) || listResumptions(id.key()).stream().anyMatch(resumption -> resumption.getToken() == id.token());
    }

    private void beginCall(LeaseId id) {
        Orphan orphan = orphans.get(id);
        if (orphan != null) {
            orphan.lease.needsRelease = false;
        }
    }

    /** isSettled is true if the lease has ended or has a new handle. */
    private void endCall(LeaseId id, boolean isSettled) {
        Orphan orphan = orphans.get(id);
        if (orphan != null && isSettled) {
            orphan.remove();
        } else if (orphan != null) {
            orphan.lease.needsRelease = !hasCall(id);
            orphan.timer.set(engine.loop.now + orphan.lease.getTtl());
        }
    }
}
