package io.github.epochkv;

import static io.github.epochkv.Cluster.assertFails;
import static io.github.epochkv.Cluster.callOnLoop;
import static io.github.epochkv.Cluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Expected failures for the open bugs of the client. */
class KnownIssuesTest extends ClusterTestBase {
    /** The time for which a test waits for something that the bug prevents. */
    private static final Duration SYMPTOM_TIMEOUT = Duration.ofSeconds(3);

    @TempDir
    private Path directory;

    @Test
    void closeReleasesAnAttachedLockAfterAFailedTransaction() {
        Session session = client.openSession(key + "/session", LeaseOptions.defaults().withTtl(Duration.ofHours(1))).join();
        try (Lease lease = client.lock(key, LeaseOptions.defaults().inSession(session)).join()) {
            assertFails(ErrorCode.CONDITION_FAILED, client.commit(new Transaction().ifAbsent(key).release(lease)));
        }
        KnownIssue.expectSymptom(client.get(key).join().isPresent(), "the key is held after close, expected a release");
    }

    @Test
    void pollWithoutATimeoutReturnsBufferedEvents() throws Exception {
        CompletableFuture<Void> pollEnd = new CompletableFuture<>();
        try (Watcher watcher = client.watch(key, WatchOptions.defaults()).join()) {
            client.put(key, "x").join();
            Thread.sleep(1000); // The event arrives meanwhile.
            client.engine.loop.execute(pollEnd::join); // The loop would otherwise win the race now and then.
            boolean isEmpty = watcher.poll(Duration.ZERO).isEmpty();
            pollEnd.complete(null);
            assertTrue(!isEmpty || watcher.next().join().size() == 1);
            KnownIssue.expectSymptom(isEmpty, "poll has returned no event, expected the buffered one");
        }
    }

    @Test
    void hostNameMayHaveAnUnderscore() throws Exception {
        int port = Integer.parseInt(cluster.endpoints.substring(cluster.endpoints.lastIndexOf(':') + 1));
        try (SocketChannel socket = SocketChannel.open(new InetSocketAddress(InetAddress.getLoopbackAddress(), port))) {
            TlsStream stream = new TlsStream(socket, new Credentials(cluster.adminDirectory).createEngine("stack_node1", port));
            String message = assertThrows(SSLHandshakeException.class, stream::performHandshake).getMessage();
            KnownIssue.expectSymptom(message.contains("Illegal given domain name"), message + ", expected a comparison with the certificate");
        }
    }

    @Test
    void clientFollowsANameToItsNewAddress() throws Exception {
        String port = cluster.endpoints.substring(cluster.endpoints.lastIndexOf(':') + 1);
        String output = runWithOwnHostsFile("move", "localhost:" + port, cluster.adminDirectory.toString());
        assertTrue(List.of("OK", "UNAVAILABLE").contains(output), output);
        KnownIssue.expectSymptom(!output.equals("OK"), "a read has failed " + SYMPTOM_TIMEOUT + " after the name had its new address");
    }

    @Test
    void defaultHolderNeedsNoLookupOfTheHostsName() throws Exception {
        String holder = runWithOwnHostsFile("holder");
        String hostName = new ProcessBuilder("uname", "-n").start().inputReader(UTF_8).readLine();
        if (!hostName.equals("localhost")) {
            KnownIssue.expectSymptom(holder.endsWith("@localhost"), "the holder is " + holder + ", expected the host " + hostName);
        }
    }

    @Test
    void largePutOnASlowLinkIsSentOnce() throws Exception {
        List<SlowRelay> relays = new ArrayList<>();
        List<String> nodes = List.of(cluster.endpoints.split(","));
        for (String node : nodes) {
            relays.add(new SlowRelay(node));
        }
        String endpoints = String.join(",", relays.stream().map(relay -> relay.address).toList());
        try (Client distant = Client.builder(endpoints).tlsDirectory(cluster.adminDirectory).tcpOnly().build()) {
            Pool pool = distant.engine.pool;
            callOnLoop(distant, () -> {
                nodes.forEach(node -> pool.peers.put(node, pool.getPeer(relays.get(nodes.indexOf(node)).address)));
                return null;
            });
            distant.put(key, "x").join();
            CompletableFuture<Long> put = distant.put(key, new byte[1_000_000]);
            Callable<Boolean> isResent = () -> relays.stream().filter(relay -> relay.sentBytes.get() > 50_000).count() > 1;
            waitUntil(() -> put.isDone() || isResent.call());
            KnownIssue.expectSymptom(isResent.call(), "the put has gone to a second node during its upload, expected one attempt");
        } finally {
            relays.forEach(SlowRelay::close);
        }
    }

    /** Returns the output of {@link ResolverProgram} in a JVM whose resolver knows only localhost, at an address without a node. */
    private String runWithOwnHostsFile(String... arguments) throws IOException, InterruptedException {
        Path hostsFile = Files.writeString(directory.resolve("hosts"), "127.0.0.2 localhost\n");
        List<String> command = new ArrayList<>(List.of(Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "-Djdk.net.hosts.file=" + hostsFile, "-cp", System.getProperty("java.class.path"), ResolverProgram.class.getName()));
        command.addAll(List.of(arguments));
        Process child = new ProcessBuilder(command).redirectError(directory.resolve("errors").toFile()).start();
        String output = new String(child.getInputStream().readAllBytes(), UTF_8).strip();
        assertEquals(0, child.waitFor(), Files.readString(directory.resolve("errors")));
        return output;
    }

    /** Prints the default holder, or the result of a read after localhost has moved to the cluster's address. */
    static final class ResolverProgram {
        private ResolverProgram() {
        }

        public static void main(String[] arguments) throws IOException {
            if (arguments[0].equals("holder")) {
                System.out.println(LeaseOptions.defaults().holder);
                return;
            }
            try (Client client = Client.builder(arguments[1]).tlsDirectory(Path.of(arguments[2])).build()) {
                // Each attempt is short, and only a refusal shows that the client has resolved the name.
                String failure = "";
                while (!failure.contains("refused")) {
                    failure = client.withTimeout(Duration.ofMillis(300)).get("a").handle((entry, error) -> String.valueOf(error)).join();
                }
                Files.writeString(Path.of(System.getProperty("jdk.net.hosts.file")), "127.0.0.1 localhost\n");
                System.out.println(client.withTimeout(SYMPTOM_TIMEOUT).get("a")
                        .handle((entry, error) -> error == null ? "OK" : EpochKvException.findIn(error).orElseThrow().getCode().name()).join());
            }
        }
    }
}
