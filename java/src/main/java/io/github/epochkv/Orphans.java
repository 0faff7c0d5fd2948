package io.github.epochkv;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The leases whose handles a request has ended, although that request may not free them. For one TTL the caller can repeat
 * its request, or resume the lease. Then it expires, or is released if it is attached. Only the event loop uses this class.
 */
final class Orphans {
    static final long RELEASE_RETRY_DELAY = 512 * Clock.MILLISECOND;

    private final Engine engine;
    private final Map<LeaseId, Orphan> orphans = new HashMap<>();

    record LeaseId(String key, long token) { }

    final class Orphan {
        private final Lease lease;
        private final LeaseId id;
        private final EventLoop.Timer timer = engine.loop.createTimer(this::handleTimer);
        /** The number of unfinished calls that free or resume the lease. */
        private int callCount;

        private Orphan(Lease lease, LeaseId id) {
            this.lease = lease;
            this.id = id;
        }

        /** isSettled is true if the lease has ended or has a new handle. */
        void endCall(boolean isSettled) {
            callCount--;
            if (isSettled) {
                remove();
            } else {
                lease.needsRelease = callCount == 0 && orphans.get(id) == this;
            }
        }

        private void remove() {
            timer.set(Clock.NEVER);
            orphans.remove(id, this);
            lease.needsRelease = false;
        }

        private void handleTimer() {
            if (!lease.hasLiveSession()) {
                remove();
                return;
            }
            timer.set(engine.loop.now + Clock.addJitter(RELEASE_RETRY_DELAY));
            if (callCount == 0) {
                // A later renewal must not succeed while the release can still apply.
                Barriers.Barrier barrier = engine.barriers.add(List.of(id.key()));
                Call release = new Call(lease.createRequest(Operation.LEASE_RELEASE), Clock.NEVER, ended -> engine.removeBarrier(barrier));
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

    /** Precedes a call that frees or resumes the lease. Returns its orphan, which then needs {@link Orphan#endCall}, or null. */
    Orphan beginCall(String key, long token) {
        Orphan orphan = orphans.isEmpty() ? null : orphans.get(new LeaseId(key, token));
        if (orphan != null) {
            orphan.callCount++;
            orphan.lease.needsRelease = false;
        }
        return orphan;
    }
}
