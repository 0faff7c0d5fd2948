package io.github.epochkv;

import static io.github.epochkv.Cluster.assertFails;
import static io.github.epochkv.Cluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeaseTest extends ClusterTestBase {
    /** No renewal or expiry happens during a test. */
    private static final LeaseOptions LONG_TTL = LeaseOptions.defaults().withTtl(Duration.ofHours(1));

    @Test
    void closeReleasesTheLease() {
        Lease lease = client.lock(key, LONG_TTL.withHolder("first")).join();
        try (lease) {
            Entry current = assertFails(ErrorCode.LEASE_HELD, otherClient.tryLock(key, LONG_TTL)).getCurrentEntry().orElseThrow();
            assertEquals("first", current.getHolder());
            assertEquals(lease.getToken(), current.getToken());
        }
        lease.close();
        assertEquals(ErrorCode.LEASE_RELEASED, lease.whenEnded().join().getCode());
        assertFails(ErrorCode.LEASE_RELEASED, lease.put(key + "/output", new byte[1]));
        assertTrue(otherClient.tryLock(key, LONG_TTL).join().getToken() > lease.getToken());
    }

    @Test
    void anyAnswerThatShowsALossEndsTheHandle() {
        for (int variant = 0; variant < 4; variant++) {
            Lease lease = client.tryLock(key, LONG_TTL).join();
            otherClient.delete(key, WriteOptions.defaults().withToken(lease.getToken())).join();
            assertTrue(lease.isValid());
            switch (variant) {
                case 0 -> assertTrue(client.get(key).join().isEmpty());
                case 1 -> assertFails(ErrorCode.LEASE_LOST, lease.put(key + "/output", new byte[1]));
                case 2 -> assertFails(ErrorCode.LEASE_LOST, lease.setValue("x"));
                default -> { }
            }
            assertEquals(variant == 3, lease.isValid());
            assertEquals(ErrorCode.LEASE_LOST, assertThrows(EpochKvException.class, lease::close).getCode());
        }
    }

    @Test
    void suspendEndsTheHandlesOfASession() {
        AtomicLong suspendedTime = new AtomicLong();
        Client.Builder builder = cluster.createBuilder();
        builder.clock = new Clock(System::nanoTime, () -> System.nanoTime() + suspendedTime.get(), null);
        try (Client suspended = builder.build()) {
            Session session = suspended.openSession(key + "/session", LONG_TTL).join();
            Lease lease = suspended.lock(key, LeaseOptions.defaults().inSession(session)).join();
            assertTrue(lease.getRemainingTime().toMinutes() > 50);
            suspendedTime.set(Duration.ofHours(1).toNanos());
            assertFalse(lease.isValid());
            assertEquals(ErrorCode.LEASE_UNCONFIRMED, lease.whenEnded().join().getCode());
            assertThrows(IllegalArgumentException.class, () -> client.lock(key, LONG_TTL.inSession(session)));
            assertFails(ErrorCode.LEASE_UNCONFIRMED, suspended.lock(key + "/other", LONG_TTL.inSession(session)));
        }
    }

    @Test
    void cancelledLockHoldsNothing() throws Exception {
        // The cancellation meets every step of the acquisition, up to the completion of its future.
        for (long delayNanos = 0; delayNanos < 4_000_000; delayNanos += 40_000) {
            CompletableFuture<Lease> future = client.lock(key, LONG_TTL);
            LockSupport.parkNanos(delayNanos);
            if (!future.cancel(false)) {
                future.join().close();
            }
            otherClient.lock(key, LONG_TTL).join().close();
        }
        waitUntil(() -> client.get(key).join().isEmpty());
    }

    @Test
    void cancelledResumptionLeavesTheLease() throws Exception {
        long token = client.commit(new Transaction().acquire(key, LONG_TTL)).join().entries().get(0).getToken();
        // This aborts nothing, like a cancellation that reaches the event loop after the answer.
        client.engine.loop.execute(() -> client.resumeLease(key, token, null).obtrudeException(new CancellationException()));
        waitUntil(() -> otherClient.get(key).join().map(Entry::getVersion).orElse(0L) != token);
        Thread.sleep(500); // A release would follow the answer to the renewal.
        assertEquals(token, client.get(key).join().orElseThrow().getToken());
    }

    @Test
    void interruptedWaitForALockHoldsNothing() throws Exception {
        for (boolean hasTimeout : new boolean[] {false, true}) {
            Lease first = otherClient.lock(key, LONG_TTL).join();
            CompletableFuture<Lease> waiter = client.lock(key, LONG_TTL);
            Thread.currentThread().interrupt();
            assertThrows(InterruptedException.class, hasTimeout ? () -> waiter.get(1, TimeUnit.HOURS) : waiter::get);
            assertTrue(waiter.isCancelled());
            first.close();
            otherClient.lock(key, LONG_TTL).join().close();
        }
    }

    @Test
    void releaseEndsEveryHandleOfItsLease() {
        for (Client committer : List.of(client, otherClient)) {
            Lease lease = client.lock(key, LONG_TTL).join();
            Lease resumed = client.resumeLease(key, lease.getToken(), null).join();
            CompletableFuture<Transaction.Result> commit = committer.commit(new Transaction().release(lease));
            assertTrue(committer == client || !lease.isValid());
            commit.join();
            assertEquals(ErrorCode.LEASE_RELEASED, lease.whenEnded().join().getCode());
            assertEquals(ErrorCode.LEASE_RELEASED, resumed.whenEnded().join().getCode());
        }
    }

    @Test
    void waiterThatTimesOutLeavesTheQueue() {
        Lease first = otherClient.lock(key, LONG_TTL).join();
        CompletableFuture<Lease> waiter = client.lock(key, LONG_TTL.withMaxWait(Duration.ofSeconds(1)));
        assertTrue(waiter.handle((lease, failure) -> failure != null).join());
        assertEquals(first.getToken(), client.get(key).join().orElseThrow().getToken());
        first.close();
        assertTrue(otherClient.get(key).join().isEmpty());
    }

    @Test
    void transactionMovesFromOneLeaseToAnother() {
        Lease download = client.lock(key + "/download", LONG_TTL).join();
        Transaction.Result result = client.commit(new Transaction().release(download).acquire(key + "/convert", LONG_TTL.withHolder("a"))).join();
        assertFalse(download.isValid());
        Lease convert = client.resumeLease(key + "/convert", result.entries().get(1).getToken(), null).join();
        assertTrue(convert.getRemainingTime().toMinutes() > 50);
        CompletableFuture<Lease> claim = otherClient.claim(convert.getKey(), LONG_TTL.withHolder("b"));
        client.commit(new Transaction().transfer(convert, "b")).join();
        assertFalse(convert.isValid());
        assertTrue(claim.join().getToken() > convert.getToken());
        assertFails(ErrorCode.LEASE_LOST, client.resumeLease(convert.getKey(), convert.getToken(), null));
        assertFails(ErrorCode.NOT_FOUND, client.claim(download.getKey(), LONG_TTL));
    }

    @Test
    void keysOfATransactionEndWithTheirSession() throws Exception {
        try (Session session = client.openSession(Cluster.createKey(), LONG_TTL).join()) {
            Transaction transaction = new Transaction().acquire(key, LONG_TTL.inSession(session)).putInSession(key + "/a", new byte[1], session);
            long token = client.commit(transaction).join().entries().get(0).getToken();
            assertFails(ErrorCode.INVALID, client.resumeLease(key, token, null));
            assertTrue(client.resumeLease(key, token, session).join().isValid());
            assertEquals(session.getKey(), client.get(key + "/a").join().orElseThrow().getSessionKey());
        }
        waitUntil(() -> client.list(key).join().entries().isEmpty());
    }

    @Test
    void writeInAnEndedSessionAppliesNothing() {
        long version = client.put(key, "live").join();
        Session session = client.openSession(Cluster.createKey(), LONG_TTL).join();
        Transaction transaction = new Transaction().putInSession(key, new byte[1], session);
        session.close();
        assertFails(ErrorCode.LEASE_LOST, client.put(key, "ended", WriteOptions.defaults().inSession(session)));
        CompletableFuture<Void> commitEnd = new CompletableFuture<>();
        client.engine.loop.execute(commitEnd::join); // The failure must not need the loop, whose state the caller may not touch.
        CompletableFuture<?> commit = client.commit(transaction);
        boolean hasFailedAtOnce = commit.isCompletedExceptionally();
        commitEnd.complete(null);
        assertTrue(hasFailedAtOnce);
        assertFails(ErrorCode.LEASE_LOST, commit);
        assertEquals(version, client.get(key).join().orElseThrow().getVersion());
    }

    @Test
    void transactionInAnEndedSessionEndsItsReleasedHandle() throws Exception {
        Lease lease = client.lock(key, LONG_TTL).join();
        Session session = client.openSession(Cluster.createKey(), LONG_TTL).join();
        Transaction transaction = new Transaction().release(lease).putInSession(key + "/idle", new byte[1], session);
        session.close();
        assertFails(ErrorCode.LEASE_LOST, client.commit(transaction));
        waitUntil(() -> !lease.isValid());
    }

    @Test
    void laterHolderFencesAKeyOfAnotherTag() {
        String output = Cluster.createKey();
        Lease first = client.lock(key, LONG_TTL).join();
        first.putFenced(output, new byte[1]).join();
        otherClient.delete(key, WriteOptions.defaults().withToken(first.getToken())).join();
        otherClient.lock(key, LONG_TTL).join().putFenced(output, new byte[2]).join();
        assertFails(ErrorCode.CONDITION_FAILED, first.putFenced(output, new byte[3]));
    }

    @Test
    void observerSeesEachLeaderAndValue() {
        Election observer = otherClient.getElection(key);
        assertTrue(observer.getLeader().join().isEmpty());
        CompletableFuture<Optional<Entry>> change = observer.waitForChange(Optional.empty());
        Lease leadership = client.getElection(key).campaign(LONG_TTL.withValue("first")).join();
        assertEquals("first", change.join().orElseThrow().getText());
        change = observer.waitForChange(change.join());
        leadership.setValue("first").join();
        leadership.setValue("second").join();
        assertEquals("second", change.join().orElseThrow().getText());
        change = observer.waitForChange(change.join());
        leadership.close();
        assertTrue(change.join().isEmpty());
    }

    @Test
    void defaultHolderNeedsNoLookupOfTheHostsName(@TempDir Path directory) throws Exception {
        String holder = Cluster.runWithOwnHostsFile(HolderProgram.class, directory);
        String hostName = new ProcessBuilder("uname", "-n").start().inputReader(UTF_8).readLine();
        assertEquals(hostName, holder.replaceFirst("^[0-9]+@", ""));
    }

    /** Prints the default holder. */
    static final class HolderProgram {
        private HolderProgram() {
        }

        public static void main(String[] arguments) {
            System.out.println(LeaseOptions.defaults().holder);
        }
    }

    /** With one list for the key, this takes minutes of CPU time instead of a second. */
    @Test
    void manyReadLocksOfOneKeyEndInLinearTime() {
        Call confirmation = new Call(new Request(Operation.LEASE_ACQUIRE, key), Clock.NEVER, ended -> { });
        confirmation.response = new Response();
        List<Lease> leases = Cluster.callOnLoop(client, () -> {
            confirmation.firstAttemptAt = client.engine.loop.now;
            return LongStream.rangeClosed(1, 200_000)
                    .mapToObj(token -> new Lease(client, key, token, LONG_TTL.asShared(), confirmation, false)).toList();
        });
        long endedCount = Cluster.callOnLoop(client, () -> {
            ThreadMXBean threads = ManagementFactory.getThreadMXBean();
            long deadline = threads.getCurrentThreadCpuTime() + 10 * Clock.SECOND;
            return leases.stream().takeWhile(lease -> threads.getCurrentThreadCpuTime() < deadline).filter(lease -> {
                Request release = new Request(Operation.LEASE_RELEASE, key);
                release.token = lease.getToken();
                boolean wasValid = lease.isValid();
                client.engine.leases.observeStart(release);
                return wasValid && !lease.isValid();
            }).count();
        });
        assertEquals(leases.size(), endedCount);
    }

    @Test
    void closingTheClientEndsHandlesAndWaits() {
        Lease lease = client.lock(key, LONG_TTL).join();
        CompletableFuture<Lease> waiter = client.lock(key, LONG_TTL);
        client.close();
        assertFalse(lease.isValid());
        assertEquals(ErrorCode.CLOSED, lease.whenEnded().join().getCode());
        assertTrue(waiter.handle((other, failure) -> failure != null).join());
        assertEquals(lease.getToken(), otherClient.get(key).join().orElseThrow().getToken());
    }
}
