package io.github.epochkv;

import static io.github.epochkv.Cluster.assertFails;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Leases whose handles have ended before them. */
class OrphansTest extends ClusterTestBase {
    private static final LeaseOptions HOUR_TTL = LeaseOptions.defaults().withTtl(Duration.ofHours(1));

    private void failRelease(Lease lease) {
        assertFails(ErrorCode.CONDITION_FAILED, client.commit(new Transaction().ifAbsent(key).release(lease)));
    }

    @Test
    void closeReleasesALockAfterAFailedTransaction() {
        Session session = client.openSession(key + "/session", HOUR_TTL).join();
        for (LeaseOptions options : new LeaseOptions[] {HOUR_TTL.inSession(session), HOUR_TTL}) {
            try (Lease lease = client.lock(key, options).join()) {
                failRelease(lease);
            }
            assertFalse(client.get(key).join().isPresent());
        }
    }

    @Test
    void resumedLeaseOutlastsItsFailedTransaction() throws InterruptedException {
        Session session = client.openSession(key + "/session", HOUR_TTL).join();
        Lease resumed;
        try (Lease lease = client.lock(key, LeaseOptions.defaults().withTtl(Duration.ofSeconds(1)).inSession(session)).join()) {
            failRelease(lease);
            resumed = client.resumeLease(key, lease.getToken(), session).join();
        }
        Thread.sleep(1500);
        assertTrue(resumed.isValid());
        assertEquals(resumed.getToken(), client.get(key).join().orElseThrow().getToken());
    }

    @Test
    void resumptionWaitsForAnUnfinishedReleaseAndOutlastsItsFailure() throws InterruptedException {
        Session session = client.openSession(key + "/session", HOUR_TTL).join();
        Lease lease = client.lock(key, HOUR_TTL.inSession(session)).join();
        // This barrier keeps the transfer unsent until its cancellation.
        CompletableFuture<Barriers.Barrier> barrier = new CompletableFuture<>();
        client.engine.loop.execute(() -> barrier.complete(client.engine.barriers.add(List.of(key))));
        CompletableFuture<Void> transfer = lease.transfer("successor");
        Orphans.LeaseId id = new Orphans.LeaseId(key, lease.getToken());
        client.engine.loop.execute(() -> client.engine.leases.orphans.beginRelease(id));
        CompletableFuture<Lease> resumption = client.resumeLease(key, lease.getToken(), session);
        transfer.cancel(true);
        client.engine.loop.execute(() -> client.engine.removeBarrier(barrier.join()));
        Thread.sleep(1000);
        assertFalse(resumption.isDone());
        client.engine.loop.execute(() -> client.engine.leases.orphans.endRelease(id, false));
        Lease resumed = resumption.join();
        Thread.sleep(1000);
        assertTrue(resumed.isValid());
        assertEquals(resumed.getToken(), client.get(key).join().orElseThrow().getToken());
    }
}
