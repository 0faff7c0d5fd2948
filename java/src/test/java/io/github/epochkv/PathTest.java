package io.github.epochkv;

import static io.github.epochkv.Cluster.callOnLoop;
import static io.github.epochkv.Cluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests paths to the nodes that change, are slow, or lose their state. */
class PathTest extends ClusterTestBase {
    /** It is less than the JVM's cache keeps an address, and than a call's default timeout. */
    private static final Duration SYMPTOM_TIMEOUT = Duration.ofSeconds(12);

    @TempDir
    private Path directory;

    @Test
    void clientFollowsANameToItsNewAddress() throws Exception {
        String port = cluster.endpoints.substring(cluster.endpoints.lastIndexOf(':') + 1);
        String output = Cluster.runWithOwnHostsFile(ResolverProgram.class, directory, "localhost:" + port, cluster.adminDirectory.toString());
        assertEquals("OK", output);
    }

    @Test
    void largePutOnASlowLinkIsSentOnce() throws Exception {
        List<SlowRelay> relays = new ArrayList<>();
        List<String> nodes = List.of(cluster.endpoints.split(","));
        for (String node : nodes) {
            relays.add(new SlowRelay(node, 0));
        }
        String endpoints = String.join(",", relays.stream().map(relay -> relay.address).toList());
        try (Client distant = Client.builder(endpoints).tlsDirectory(cluster.adminDirectory).tcpOnly().build()) {
            Pool pool = distant.engine.pool;
            callOnLoop(distant, () -> {
                nodes.forEach(node -> pool.peers.put(node, pool.getPeer(relays.get(nodes.indexOf(node)).address)));
                return null;
            });
            distant.put(key, "x").join();
            CompletableFuture<Long> put = distant.withTimeout(Duration.ofMinutes(1)).put(key, new byte[1_000_000]);
            Callable<Boolean> isResent = () -> relays.stream().filter(relay -> relay.sentBytes.get() > 50_000).count() > 1;
            waitUntil(() -> put.isDone() || isResent.call());
            assertFalse(isResent.call(), "the put has gone to a second node during its upload, expected one attempt");
            assertTrue(put.join() > 0);
            distant.put(key, "x").join(); // It follows any repetition on the same connection.
            long sentBytes = relays.stream().mapToLong(relay -> relay.sentBytes.get()).sum();
            assertTrue(sentBytes < 1_500_000, "the client has sent " + sentBytes + " bytes, expected one attempt");
        } finally {
            relays.forEach(SlowRelay::close);
        }
    }

    /** The node answers the pings behind an upload just before it commits that. */
    @Test
    void firstAnsweredPingDoesNotRepeatALargePut() throws Exception {
        String owner = cluster.findOwnerAddress(key);
        SlowRelay path = new SlowRelay(owner, 0);
        try (Client distant = Client.builder(path.address).tlsDirectory(cluster.adminDirectory).tcpOnly().build()) {
            Engine engine = distant.engine;
            callOnLoop(distant, () -> engine.pool.peers.put(owner, engine.pool.getPeer(path.address)));
            distant.put(key, "x").join();
            Call put = new Call(new Request(Operation.PUT, key).setValue(new byte[1_000_000]), Clock.NEVER, ended -> { });
            engine.loop.execute(() -> engine.start(put));
            waitUntil(() -> callOnLoop(distant, () -> put.attemptCount > 0 && engine.loop.now - put.dueAt > Clock.SECOND));
            long confirmedAt = callOnLoop(distant, () -> {
                put.link.markHeard();
                put.link.confirmedAt = engine.loop.now;
                return engine.loop.now;
            });
            waitUntil(() -> callOnLoop(distant, () -> engine.loop.now - confirmedAt > Clock.SECOND / 2));
            assertEquals(1, callOnLoop(distant, () -> put.attemptCount));
        } finally {
            path.close();
        }
    }

    @Test
    void largePutUsesARelayIfThePathToItsOwnerIsCut() throws Exception {
        String owner = cluster.findOwnerAddress(key);
        SlowRelay path = new SlowRelay(owner, 0);
        String others = String.join(",", Stream.of(cluster.endpoints.split(",")).filter(node -> !node.equals(owner)).toList());
        try (Client distant = Client.builder(others + "," + path.address).tlsDirectory(cluster.adminDirectory).tcpOnly().build()) {
            callOnLoop(distant, () -> distant.engine.pool.peers.put(owner, distant.engine.pool.getPeer(path.address)));
            distant.put(key, "x").join();
            path.cutPath();
            assertTrue(distant.withTimeout(SYMPTOM_TIMEOUT).put(key, new byte[1_000_000]).join() > 0);
        } finally {
            path.close();
        }
    }

    @Test
    void largePutLeavesADeadConnectionWithinTheBoundOfAFailover() throws Exception {
        String owner = cluster.findOwnerAddress(key);
        SlowRelay path = new SlowRelay(owner, 0);
        String others = String.join(",", Stream.of(cluster.endpoints.split(",")).filter(node -> !node.equals(owner)).toList());
        try (Client distant = Client.builder(others + "," + path.address).tlsDirectory(cluster.adminDirectory).tcpOnly().build()) {
            callOnLoop(distant, () -> distant.engine.pool.peers.put(owner, distant.engine.pool.getPeer(path.address)));
            distant.put(key, "x").join();
            waitUntil(() -> distant.get(key).join().isPresent()
                    && callOnLoop(distant, () -> distant.engine.pool.getPeer(owner).connection.isUsable()));
            path.cutOpenConnections();
            long startTime = System.nanoTime();
            assertTrue(distant.withTimeout(Duration.ofSeconds(40)).put(key, new byte[1_000_000]).join() > 0);
            long durationMillis = (System.nanoTime() - startTime) / Clock.MILLISECOND;
            KnownIssue.expectSymptom(durationMillis > 10_000, "the put took " + durationMillis + " ms, expected at most 10,000");
        } finally {
            path.close();
        }
    }

    @Test
    void readThatIsHeldForHalfOfItsTimeoutYields() {
        Call answered = readKey(client);
        CompletableFuture<Call> result = new CompletableFuture<>();
        Engine engine = client.engine;
        Call.State initialState = callOnLoop(client, () -> {
            Response overload = new Response();
            overload.window = 1;
            overload.retryAfterMillis = 1500;
            answered.route.getOwner().throttle.recordResponse(answered, overload);
            Call read = new Call(new Request(Operation.GET, key), engine.loop.now + 3 * Clock.SECOND, result::complete);
            engine.start(read);
            return read.state;
        });
        assertEquals(Call.State.HELD, initialState);
        KnownIssue.expectSymptom(!result.join().request.isBackground, "the held read has the class of new calls, expected the background class");
    }

    /** An earlier outage leaves such sessions, and marks their nodes as busy. */
    @Test
    void sessionsWithCutNodesDoNotDelayTheSearchForARelay() throws Exception {
        String endpoint = cluster.findOwnerAddress(key);
        InetAddress loopback = InetAddress.getLoopbackAddress();
        SocketAddress node = new InetSocketAddress(loopback, Integer.parseInt(endpoint.split(":")[1]));
        List<DatagramSocket> fronts = new ArrayList<>();
        try (Client distant = Client.builder(endpoint).tlsDirectory(cluster.adminDirectory).build();
                DatagramSocket sink = new DatagramSocket(0, loopback)) {
            Pool pool = distant.engine.pool;
            Route route = readKey(distant).route;
            AtomicReference<SocketAddress> destination = new AtomicReference<>(node);
            List<Peer> peers = new ArrayList<>();
            for (int index = 0; index < 14; index++) {
                DatagramSocket front = new DatagramSocket(0, loopback);
                fronts.add(front);
                AtomicReference<SocketAddress> clientAddress = new AtomicReference<>();
                forwardPackets(front, front, source -> {
                    if (source.equals(node)) {
                        return clientAddress.get();
                    }
                    clientAddress.set(source);
                    return destination.get();
                });
                peers.add(callOnLoop(distant, () -> pool.getPeer("127.0.0.1:" + front.getLocalPort())));
            }
            waitUntil(() -> callOnLoop(distant, () -> {
                peers.forEach(peer -> peer.datagrams.open());
                return peers.stream().allMatch(peer -> peer.datagrams.isUsable());
            }));
            destination.set(sink.getLocalSocketAddress());
            callOnLoop(distant, () -> {
                route.members.forEach(Peer::closeLinks);
                peers.forEach(Peer::markBusy);
                route.members = peers.subList(0, 3);
                return null;
            });
            assertTrue(distant.withTimeout(SYMPTOM_TIMEOUT).get(key).join().isEmpty());
        } finally {
            fronts.forEach(DatagramSocket::close);
        }
    }

    @Test
    void silenceOverUdpCausesAnEarlierDialWithoutCongestion() {
        client.get(key).join();
        List<Boolean> dialStates = callOnLoop(client, () -> Stream.of(Clock.NEVER, 0L).map(congestedUntil -> {
            Pool pool = client.engine.pool;
            Peer peer = new Peer(pool, cluster.endpoints.split(",")[0]);
            pool.tickets.recordJoin();
            pool.tickets.recordPacket();
            pool.budget.congestedUntil = congestedUntil;
            peer.open(pool.loop.now - 3 * Clock.SECOND, 5 * Clock.SECOND);
            boolean isDialing = peer.connection.isOpening();
            peer.closeLinks();
            return isDialing;
        }).toList());
        assertEquals(List.of(false, true), dialStates);
    }

    /** The response can have waited for a paused client. */
    @Test
    void ageOfASeenVersionCountsFromItsRequest() {
        Call call = readKey(client);
        assertTrue(call.route.seenVersion > 0);
        assertTrue(call.route.seenAt <= call.dueAt, "seenAt is " + (call.route.seenAt - call.dueAt) + " ns after the request");
    }

    @Test
    void nodeThatStaysSilentAfterAnIsolationStartsNoFurtherOne() throws Exception {
        try (Client idle = Client.builder(cluster.endpoints).tlsDirectory(cluster.adminDirectory).build()) {
            List<Boolean> activeStates = callOnLoop(idle, () -> {
                Pool pool = idle.engine.pool;
                Isolation isolation = new Isolation(pool);
                Peer reachable = new Peer(pool, "reachable:1");
                Peer silent = new Peer(pool, "silent:1");
                long startTime = pool.loop.now;
                List<Boolean> states = new ArrayList<>();
                for (Peer failed : List.of(silent, silent, reachable)) {
                    isolation.recordFailure(failed);
                    pool.loop.now += Clock.SECOND;
                    states.add(isolation.isActive());
                    isolation.recordResponse(reachable.connection, true);
                    reachable.connection.heardAt = pool.loop.now;
                }
                pool.loop.now = startTime;
                return states;
            });
            assertEquals(List.of(true, false, true), activeStates);
        }
    }

    @Test
    void connectionWithoutAGreetingIsReplaced() throws Exception {
        SlowRelay relay = new SlowRelay(cluster.endpoints.split(",")[0], 1);
        try (Client distant = Client.builder(relay.address).tlsDirectory(cluster.adminDirectory).build()) {
            assertTrue(distant.withTimeout(SYMPTOM_TIMEOUT).get(key).join().isEmpty());
        } finally {
            relay.close();
        }
    }

    @Test
    void nodeMayAnswerPacketsFromAnotherAddress() throws Exception {
        String owner = cluster.findOwnerAddress(key);
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (DatagramSocket front = new DatagramSocket(0, loopback); DatagramSocket back = new DatagramSocket(0, loopback)) {
            AtomicReference<SocketAddress> clientAddress = new AtomicReference<>();
            SocketAddress node = new InetSocketAddress(loopback, Integer.parseInt(owner.split(":")[1]));
            forwardPackets(front, back, source -> {
                clientAddress.set(source);
                return node;
            });
            forwardPackets(back, back, source -> clientAddress.get());
            client.get(key).join();
            Peer peer = callOnLoop(client, () -> client.engine.pool.getPeer("127.0.0.1:" + front.getLocalPort()));
            waitUntil(() -> callOnLoop(client, () -> {
                peer.datagrams.open();
                return peer.datagrams.isUsable();
            }));
        }
    }

    /** Writes key, deletes it, and returns the ended call of a read. */
    private Call readKey(Client reader) {
        otherClient.put(key, "x").join();
        otherClient.delete(key).join();
        CompletableFuture<Call> result = new CompletableFuture<>();
        reader.engine.loop.execute(() -> reader.engine.start(new Call(new Request(Operation.GET, key), Clock.NEVER, result::complete)));
        return result.join();
    }

    private static void forwardPackets(DatagramSocket input, DatagramSocket output, UnaryOperator<SocketAddress> findDestination) {
        SlowRelay.startThread(() -> {
            while (true) {
                DatagramPacket packet = new DatagramPacket(new byte[2000], 2000);
                input.receive(packet);
                packet.setSocketAddress(findDestination.apply(packet.getSocketAddress()));
                output.send(packet);
            }
        });
    }

    /** Prints the result of a read after localhost has moved to the cluster's address. */
    static final class ResolverProgram {
        private ResolverProgram() {
        }

        public static void main(String[] arguments) throws IOException {
            try (Client client = Client.builder(arguments[0]).tlsDirectory(Path.of(arguments[1])).build()) {
                // Each attempt is short, and only a refusal shows that the client has resolved the name.
                String failure = "";
                while (!failure.contains("refused")) {
                    failure = client.withTimeout(Duration.ofMillis(300)).get("a").handle((entry, error) -> String.valueOf(error)).join();
                }
                Files.writeString(Path.of(System.getProperty("jdk.net.hosts.file")), Cluster.formatHostsFile("127.0.0.1"));
                System.out.println(client.withTimeout(SYMPTOM_TIMEOUT).get("a")
                        .handle((entry, error) -> error == null ? "OK" : EpochKvException.findIn(error).orElseThrow().getCode().name()).join());
            }
        }
    }
}
