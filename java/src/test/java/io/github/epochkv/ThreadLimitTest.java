package io.github.epochkv;

import static io.github.epochkv.Cluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ThreadLimitTest extends ClusterTestBase {
    private static final int RESERVE_THREAD_COUNT = 3;
    private static final LeaseOptions LONG_TTL = LeaseOptions.defaults().withTtl(Duration.ofHours(1));

    private final AtomicInteger failedStartCount = new AtomicInteger();

    /** Returns a client whose workers fail to start as in the JVM, once threadLimit of them have started. */
    private Client createLimitedClient(int threadLimit) {
        Semaphore permits = new Semaphore(threadLimit);
        Client.Builder builder = cluster.createBuilder();
        builder.workers = new Workers(task -> new Thread(task) {
            @Override
            public synchronized void start() {
                if (!permits.tryAcquire()) {
                    failedStartCount.incrementAndGet();
                    throw new OutOfMemoryError("unable to create native thread");
                }
                super.start();
            }
        });
        return builder.build();
    }

    @Test
    void clientWorksIfNoFurtherThreadCanStart() {
        try (Client limited = createLimitedClient(RESERVE_THREAD_COUNT)) {
            Lease lease = limited.lock(key, LONG_TTL).join();
            CompletableFuture<EpochKvException> end = lease.whenEnded();
            lease.close();
            assertEquals(ErrorCode.LEASE_RELEASED, end.join().getCode());
            assertTrue(failedStartCount.get() > 0);
        }
    }

    @Test
    void lossIsReportedWhileCallbacksBlockAllThreads() throws Exception {
        CompletableFuture<Void> unblocked = new CompletableFuture<>();
        List<CompletableFuture<Void>> callbacks = new ArrayList<>();
        try (Client limited = createLimitedClient(RESERVE_THREAD_COUNT + 16)) {
            Lease lease = limited.lock(key, LONG_TTL).join();
            CompletableFuture<EpochKvException> end = lease.whenEnded();
            CompletableFuture<Void> registered = new CompletableFuture<>();
            limited.engine.loop.execute(registered::join); // A completed read would run its callback on this thread.
            for (int index = 0; index < 100; index++) {
                callbacks.add(limited.get(key).thenRun(unblocked::join));
            }
            registered.complete(null);
            waitUntil(() -> failedStartCount.get() > 0);
            otherClient.delete(key, WriteOptions.defaults().withToken(lease.getToken())).join();
            limited.get(key);
            assertEquals(ErrorCode.LEASE_LOST, end.join().getCode());
        } finally {
            unblocked.complete(null);
        }
        waitUntil(() -> callbacks.stream().allMatch(CompletableFuture::isDone));
    }
}
