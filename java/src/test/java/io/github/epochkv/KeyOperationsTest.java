package io.github.epochkv;

import static io.github.epochkv.Cluster.assertFails;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.gson.JsonParser;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

class KeyOperationsTest extends ClusterTestBase {
    private final String prefix = key.substring(1, key.length() - 1) + "/";

    @Test
    void valuesOfEverySizeArriveIntact() throws Exception {
        for (int byteCount : new int[] {0, 900, 1000, 1100, 1200, 5000, 16_000, 17_000, 1 << 20}) {
            byte[] value = new byte[byteCount];
            new Random(byteCount).nextBytes(value);
            client.put(key, value).join();
            try (Client reader = cluster.createBuilder().build()) {
                String owner = cluster.findOwnerAddress(key);
                Cluster.waitUntil(() -> reader.get(key + "/absent").join().isEmpty()
                        && Cluster.callOnLoop(reader, () -> reader.engine.pool.getPeer(owner).datagrams.isUsable()));
                TcpLink connection = Cluster.callOnLoop(reader, () -> reader.engine.pool.getPeer(owner).connection);
                reader.engine.loop.execute(connection::close);
                assertArrayEquals(value, reader.get(key).join().orElseThrow().getValue(), byteCount + " bytes");
                assertEquals(byteCount > 16 << 10, Cluster.callOnLoop(reader, connection::isUsable), byteCount + " bytes");
            }
            Transaction.Result result = client.commit(new Transaction().put(key + "/other", "x").get(key)).join();
            assertArrayEquals(value, result.entries().get(1).getValue());
        }
    }

    @Test
    void manyLargeWritesShareAConnection() {
        byte[] value = new byte[300_000];
        IntStream.range(0, 60).mapToObj(index -> client.put(key + index, value)).toList().forEach(CompletableFuture::join);
        assertEquals(60, client.list(key).join().entries().size());
    }

    @Test
    void invalidRequestsFailWithTheirCode() {
        assertFails(ErrorCode.INVALID, client.put("", "x"));
        assertFails(ErrorCode.INVALID, client.commit(new Transaction().put("{a}", "x").put("{b}", "x")));
        assertFails(ErrorCode.INVALID, client.delete(key, WriteOptions.defaults().ifAbsent()));
        assertFails(ErrorCode.TOO_LARGE, client.get("k".repeat(4097)));
        assertFails(ErrorCode.TOO_LARGE, client.put(key, new byte[(1 << 20) + 1]));
        assertFails(ErrorCode.TOO_LARGE, client.put(key, new byte[6 << 20]));
    }

    @Test
    void invalidKeyThrowsInItsCallerAndLeavesTheClientOpen() {
        String invalid = Character.toString(0xd800);
        List<Executable> calls = List.of(() -> client.watch(invalid, WatchOptions.defaults()), () -> client.get(invalid),
                () -> client.watch(invalid, WatchOptions.defaults().asPrefix()), () -> client.list(invalid), () -> client.list("", invalid, 1),
                () -> client.lock(invalid), () -> client.getElection(invalid).waitForChange(Optional.empty()),
                () -> client.commit(new Transaction().put(key, "x").get(invalid)));
        calls.forEach(call -> assertThrows(IllegalArgumentException.class, call));
        assertThrows(NullPointerException.class, () -> client.watch(null, WatchOptions.defaults()));
        assertThrows(NullPointerException.class, () -> client.getElection(key).waitForChange(null));
        assertTrue(client.get(key).join().isEmpty());
    }

    @Test
    void falseConditionDescribesItsKey() {
        long version = client.put(key + "/b", "x").join();
        EpochKvException error = assertFails(ErrorCode.CONDITION_FAILED,
                client.commit(new Transaction().ifAbsent(key + "/a").ifAbsent(key + "/b").put(key + "/a", "x")));
        assertEquals(1, error.getFailedCondition().orElseThrow());
        assertEquals(key + "/b", error.getCurrentEntry().orElseThrow().getKey());
        assertEquals(version, error.getCurrentEntry().orElseThrow().getVersion());
    }

    @Test
    void pagesOfAListCoverAllPartitionsInByteOrder() {
        List<String> expectedKeys = new ArrayList<>(IntStream.range(1000, 1300).mapToObj(index -> prefix + index).toList());
        IntStream.range(100, 200).forEach(index -> expectedKeys.add(prefix + "{tag}" + index));
        // In UTF-16, these would have the opposite order. The last is the invalid byte 0xff.
        IntStream.of(0xff21, 0x1f600, 0xdcff).forEach(codePoint -> expectedKeys.add(prefix + Character.toString(codePoint)));
        expectedKeys.stream().map(name -> client.put(name, "x")).toList().forEach(CompletableFuture::join);
        List<String> keys = new ArrayList<>();
        for (boolean hasMore = true; hasMore;) {
            Listing page = client.list(prefix, keys.isEmpty() ? "" : keys.get(keys.size() - 1), 31).join();
            assertEquals(31, page.entries().size());
            page.entries().forEach(entry -> keys.add(entry.getKey()));
            hasMore = page.hasMore();
        }
        assertEquals(expectedKeys, keys);
    }

    @Test
    void watchResumesFromTheTextOfACursor() throws InterruptedException {
        Cursor cursor = client.list(prefix).join().cursor();
        for (int index = 0; index < 5; index++) {
            client.put(prefix + index, "x").join();
            try (Watcher watcher = otherClient.watch(prefix, WatchOptions.defaults().asPrefix().after(Cursor.parse(cursor.toString()))).join()) {
                assertEquals(List.of(prefix + index), watcher.poll(Duration.ofMinutes(1)).stream().map(event -> event.entry().getKey()).toList());
                cursor = watcher.getCursor();
            }
        }
        WatchOptions options = WatchOptions.defaults().asPrefix().after(cursor);
        assertThrows(IllegalArgumentException.class, () -> client.watch("other/", options));
        Cursor foreign = new Cursor(cursor.clusterId + 1, cursor.scopeChecksum, cursor.positions);
        assertFails(ErrorCode.WRONG_CLUSTER, client.watch(prefix, options.after(foreign)));
    }

    @Test
    void cursorsAreThoseOfTheCommandLine() throws Exception {
        cluster.runCommand("partition", "split", "20");
        String listed = JsonParser.parseString(cluster.runCommand("list", prefix, "-o", "json")).getAsJsonObject().get("cursor").getAsString();
        String own = client.list(prefix).join().cursor().toString();
        client.put(prefix + "added", "x").join();
        assertTrue(cluster.runCommand("watch", prefix, "--prefix", "--count", "1", "--cursor", own).contains(prefix + "added"));
        try (Watcher watcher = otherClient.watch(prefix, WatchOptions.defaults().asPrefix().after(Cursor.parse(listed))).join()) {
            assertEquals(prefix + "added", watcher.next().join().get(0).entry().getKey());
        }
    }

    @Test
    void pollWithoutATimeoutReturnsBufferedEventsOnce() throws Exception {
        try (Watcher watcher = client.watch(key, WatchOptions.defaults()).join()) {
            client.put(key, "x").join();
            List<Event> events = new ArrayList<>();
            Cluster.waitUntil(() -> {
                CompletableFuture<Void> pollEnd = new CompletableFuture<>();
                client.engine.loop.execute(pollEnd::join); // The loop would otherwise complete the poll now and then.
                events.addAll(watcher.poll(Duration.ZERO));
                pollEnd.complete(null);
                return !events.isEmpty();
            });
            client.put(key, "y").join();
            events.addAll(watcher.next().join());
            assertEquals(List.of("x", "y"), events.stream().map(event -> event.entry().getText()).toList());
        }
    }

    @Test
    void watchThatFallsBehindTheHistoryEnds() {
        try (Watcher watcher = client.watch(key, WatchOptions.defaults()).join()) {
            IntStream.range(0, 100).forEach(index -> otherClient.put(key, new byte[1 << 20]).join());
            watcher.next().join();
            assertFails(ErrorCode.HISTORY_LOST, watcher.next());
        }
    }

    @Test
    void cancelledWaitsLoseNoEvent() throws InterruptedException {
        try (Watcher watcher = client.watch(key, WatchOptions.defaults()).join()) {
            CompletableFuture.runAsync(() -> IntStream.range(0, 200).forEach(index -> otherClient.put(key, "" + index).join()));
            List<String> values = new ArrayList<>();
            while (!values.contains("199")) {
                watcher.poll(Duration.ofNanos(new Random().nextInt(200_000))).forEach(event -> values.add(event.entry().getText()));
            }
            assertEquals(IntStream.range(0, 200).mapToObj(String::valueOf).toList(), values);
            CompletableFuture<List<Event>> pending = watcher.next();
            assertThrows(IllegalStateException.class, watcher::next);
            client.close();
            assertFails(ErrorCode.CLOSED, pending);
        }
        assertFails(ErrorCode.CLOSED, client.get(key));
    }

    @Test
    void callbacksMayBlock() throws InterruptedException {
        CountDownLatch entered = new CountDownLatch(100);
        CompletableFuture<Void> exit = new CompletableFuture<>();
        // While the loop waits, no future completes, so no callback runs on this thread.
        CompletableFuture<Void> registered = new CompletableFuture<>();
        client.engine.loop.execute(registered::join);
        IntStream.range(0, 100).forEach(index -> client.get(key).thenRun(() -> {
            client.put(key + index, "x").join();
            entered.countDown();
            exit.join();
        }));
        registered.complete(null);
        assertTrue(entered.await(50, TimeUnit.SECONDS));
        assertFalse(client.get(key + 0).join().isEmpty());
        exit.complete(null);
    }

    @Test
    void backlogIsBoundedAndItsTimeoutsCountFromTheCall() {
        CompletableFuture<Void> resumption = new CompletableFuture<>();
        client.engine.loop.execute(resumption::join);
        Client expiring = client.withTimeout(Duration.ofNanos(1));
        List<CompletableFuture<Long>> backlog = IntStream.range(1, Client.MAX_PENDING_CALLS).mapToObj(index -> expiring.put(key, "x")).toList();
        assertFails(ErrorCode.TOO_MANY_REQUESTS, client.get(key));
        assertFails(ErrorCode.TOO_MANY_REQUESTS, client.lock(key));
        resumption.complete(null);
        assertFails(ErrorCode.UNAVAILABLE, backlog.get(backlog.size() - 1));
        assertTrue(client.get(key).join().isEmpty());
    }

    @Test
    void unknownWriteIsResolved() throws Exception {
        client.put(key, "old").join();
        cluster.signalNodes("STOP");
        EpochKvException unknown;
        try {
            unknown = assertFails(ErrorCode.UNKNOWN, client.withTimeout(Duration.ofMillis(100)).put(key, "new"));
            assertFails(ErrorCode.UNKNOWN, client.withTimeout(Duration.ofMillis(100)).resolve(unknown));
            EpochKvException heldBack = assertFails(ErrorCode.UNAVAILABLE, client.withTimeout(Duration.ofMillis(100)).put(key, "later"));
            assertTrue(heldBack.getMessage().contains("unresolved"), heldBack.getMessage());
        } finally {
            cluster.signalNodes("CONT");
        }
        Entry entry = client.get(key).join().orElseThrow();
        if (entry.getText().equals("new")) {
            assertEquals(entry.getVersion(), client.resolve(unknown).join());
        } else {
            assertFails(ErrorCode.NEVER_APPLIED, client.resolve(unknown));
        }
    }

    @Test
    void cancelledWriteHoldsBackTheNextWriteOfItsKey() throws Exception {
        client.put(key, "old").join();
        cluster.signalNodes("STOP");
        try {
            CompletableFuture<Long> next = client.put(key, "new").orTimeout(100, TimeUnit.MILLISECONDS)
                    .exceptionallyCompose(timeout -> client.withTimeout(Duration.ofMillis(100)).put(key, "later"));
            String message = assertFails(ErrorCode.UNAVAILABLE, next).getMessage();
            assertTrue(message.contains("unresolved"), message);
        } finally {
            cluster.signalNodes("CONT");
        }
    }
}
