package io.github.epochkv;

import static io.github.epochkv.Cluster.assertFails;
import static io.github.epochkv.Cluster.callOnLoop;
import static io.github.epochkv.Cluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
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
    void clientFollowsANameToItsNewAddress() throws Exception {
        String port = cluster.endpoints.substring(cluster.endpoints.lastIndexOf(':') + 1);
        String output = Cluster.runWithOwnHostsFile(ResolverProgram.class, directory, "localhost:" + port, cluster.adminDirectory.toString());
        assertTrue(List.of("OK", "UNAVAILABLE").contains(output), output);
        KnownIssue.expectSymptom(!output.equals("OK"), "a read has failed " + SYMPTOM_TIMEOUT + " after the name had its new address");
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
                Files.writeString(Path.of(System.getProperty("jdk.net.hosts.file")), "127.0.0.1 localhost\n");
                System.out.println(client.withTimeout(SYMPTOM_TIMEOUT).get("a")
                        .handle((entry, error) -> error == null ? "OK" : EpochKvException.findIn(error).orElseThrow().getCode().name()).join());
            }
        }
    }
}
