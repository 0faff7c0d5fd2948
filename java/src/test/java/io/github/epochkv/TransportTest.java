package io.github.epochkv;

import static io.github.epochkv.Cluster.assertFails;
import static io.github.epochkv.Cluster.callOnLoop;
import static io.github.epochkv.Cluster.waitUntil;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransportTest extends ClusterTestBase {
    @TempDir
    private Path directory;

    @Test
    void oneHandshakeServesAllNodes() throws Exception {
        waitUntil(() -> writeToAllPartitions(client) && countPeers(client, peer -> peer.datagrams.isUsable()) == 3);
        callOnLoop(client, () -> {
            client.engine.pool.listPeers().forEach(Peer::closeLinks);
            return null;
        });
        writeToAllPartitions(client);
        assertEquals(3, countPeers(client, peer -> peer.datagrams.isUsable() && peer.connection.isClosed()));
    }

    @Test
    void promptAnswersShortenTheTimeoutAfterAnOverload() throws Exception {
        try (Client limited = cluster.createBuilder().tcpOnly().build()) {
            writeToAllPartitions(limited);
            Link link = limited.engine.pool.endpoints.get(0).connection;
            CompletableFuture.runAsync(() -> {
                link.requestDelay = 100 * Clock.SECOND;
                link.recordRoundTrip(100 * Clock.SECOND);
            }, limited.engine.loop::execute).join();
            waitUntil(() -> writeToAllPartitions(limited) && callOnLoop(limited, link::getTimeout) < Clock.SECOND);
        }
    }

    @Test
    void tcpOnlyOpensNoSession() {
        try (Client limited = cluster.createBuilder().tcpOnly().build()) {
            writeToAllPartitions(limited);
            assertEquals(3, countPeers(limited, peer -> peer.datagrams.isClosed() && peer.connection.isUsable()));
        }
    }

    @Test
    void connectionsReplaceSessionsWhosePacketsDoNotArrive() throws Exception {
        // With another secret, no accept is authentic.
        replaceTicket(ticket -> new Tickets.Ticket(ticket.sealed(), new byte[32], ticket.renewAt(), ticket.expiresAt(), null));
        waitUntil(() -> writeToAllPartitions(client) && countPeers(client, peer -> peer.connection.isUsable()) == 3);
        assertEquals(0, countPeers(client, peer -> peer.datagrams.isUsable()));
    }

    @Test
    void refusedOldOrExpiredTicketIsReplaced() throws Exception {
        List<UnaryOperator<Tickets.Ticket>> changes = List.of(
                ticket -> new Tickets.Ticket(new byte[100], ticket.secret(), ticket.renewAt(), ticket.expiresAt(), null),
                ticket -> new Tickets.Ticket(ticket.sealed(), ticket.secret(), 0, ticket.expiresAt(), null),
                ticket -> new Tickets.Ticket(ticket.sealed(), ticket.secret(), 0, 0, null));
        for (UnaryOperator<Tickets.Ticket> change : changes) {
            Tickets.Ticket replaced = replaceTicket(change);
            waitUntil(() -> writeToAllPartitions(client) && countPeers(client, peer -> peer.datagrams.isUsable()) == 3
                    && callOnLoop(client, () -> client.engine.pool.tickets.current != replaced));
            assertTrue(callOnLoop(client, client.engine.pool.tickets::prefersDatagrams));
        }
    }

    @Test
    void unreachableOwnerIsReachedThroughAnotherNode() throws Exception {
        String owner = cluster.findOwnerAddress(key);
        String otherNode = List.of(cluster.endpoints.split(",")).stream().filter(address -> !address.equals(owner)).findFirst().orElseThrow();
        try (ServerSocket unused = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                Client isolated = Client.builder(otherNode).tlsDirectory(cluster.adminDirectory).tcpOnly().build()) {
            new Thread(() -> closeConnections(unused)).start();
            Pool pool = isolated.engine.pool;
            callOnLoop(isolated, () -> pool.peers.put(owner, new Peer(pool, "127.0.0.1:" + unused.getLocalPort())));
            long version = isolated.put(key, "x").join();
            assertEquals(version, client.get(key).join().orElseThrow().getVersion());
        }
    }

    @Test
    void clientFollowsOnlyTheSuccessorOfItsCluster() throws Exception {
        Lease lease = client.lock(key).join();
        Response response = new Response();
        response.callId = Long.MAX_VALUE;
        response.status = Status.WRONG_CLUSTER;
        response.clusterId = lease.clusterId + 1;
        for (long predecessorId : new long[] {lease.clusterId + 2, lease.clusterId}) {
            assertTrue(client.get(key).join().isPresent() && lease.isValid());
            response.predecessorClusterIds = List.of(predecessorId);
            callOnLoop(client, () -> assertDoesNotThrow(() -> {
                client.engine.pool.endpoints.get(0).connection.receive(response);
                return null;
            }));
        }
        assertEquals(ErrorCode.WRONG_CLUSTER, lease.whenEnded().join().getCode());
        assertFails(ErrorCode.WRONG_CLUSTER, lease.release());
        waitUntil(() -> assertFails(ErrorCode.UNAVAILABLE, client.withTimeout(Duration.ofMillis(500)).get(key)).getMessage()
                .contains(String.format("expected %016x", response.clusterId)));
    }

    @Test
    void rejectedCertificatesFailWithoutWaitingForTheTimeout() throws Exception {
        Path reader = issueIdentity("reader", cluster.authorityDirectory, "--read", "a/");
        Path otherAuthority = directory.resolve("other-ca");
        cluster.runCommand("certs", "create-ca", otherAuthority.toString());
        Path distrusting = issueIdentity("distrusting", otherAuthority, "--write", "");
        Path distrusted = issueIdentity("distrusted", otherAuthority, "--write", "");
        Files.copy(reader.resolve("ca.crt"), distrusted.resolve("ca.crt"), REPLACE_EXISTING);
        List<Client.Builder> builders = List.of(Client.builder(cluster.endpoints), cluster.createBuilder().tlsDirectory(reader),
                cluster.createBuilder().tlsDirectory(distrusting), cluster.createBuilder().tlsDirectory(distrusted));
        for (Client.Builder builder : builders) {
            try (Client rejected = builder.requestTimeout(Duration.ofHours(1)).build()) {
                assertFails(ErrorCode.PERMISSION_DENIED, rejected.put(key, "x"));
                assertFails(ErrorCode.PERMISSION_DENIED, rejected.watch(key, WatchOptions.defaults()));
            }
        }
    }

    @Test
    void certificatesMayStartWithAByteOrderMark() throws IOException {
        for (String name : List.of("ca.crt", "tls.crt", "tls.key")) {
            Files.writeString(directory.resolve(name), "\uFEFF" + Files.readString(cluster.adminDirectory.resolve(name)));
        }
        try (Client marked = cluster.createBuilder().tlsDirectory(directory).build()) {
            assertTrue(marked.get(key).join().isEmpty());
        }
    }

    @Test
    void onlyAMemberMayServe() throws Exception {
        try (InputStream file = Files.newInputStream(cluster.adminDirectory.resolve("tls.crt"))) {
            X509Certificate certificate = (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(file);
            assertThrows(CertificateException.class, () -> Credentials.checkMemberRole(certificate));
        }
    }

    @Test
    void certificateMustNameTheDialedHost() {
        String message = assertThrows(SSLHandshakeException.class, () -> performHandshakeAs("192.0.2.1")).getMessage();
        assertTrue(message.contains("192.0.2.1"), message);
        message = assertThrows(CertificateException.class, () -> performHandshakeAs("stack_node1")).getMessage();
        assertTrue(message.endsWith("expected stack_node1"), message);
    }

    @Test
    void hostNameMayHaveAnUnderscore() throws Exception {
        Path identity = directory.resolve("member");
        cluster.runCommand("certs", "issue", identity.toString(), "--role", "member", "--ca-dir", cluster.authorityDirectory.toString(),
                "--hosts", "stack_node1,*.my_stack.test");
        try (InputStream file = Files.newInputStream(identity.resolve("tls.crt"))) {
            X509Certificate certificate = (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(file);
            for (String host : List.of("stack_node1", "STACK_node1.", "node.my_stack.test")) {
                Credentials.checkDnsName(certificate, host);
            }
            for (String host : List.of("stack_node2", "stack_node1.test", "my_stack.test", "a.b.my_stack.test")) {
                assertThrows(CertificateException.class, () -> Credentials.checkDnsName(certificate, host));
            }
        }
    }

    @Test
    void replacedIdentityIsUsedOnlyIfItIsCompleteAndHasTheSameName() throws Exception {
        Path identity = issueIdentity("worker", cluster.authorityDirectory, "--write", "old/");
        Path renamed = issueIdentity("renamed", cluster.authorityDirectory, "--write", "new/");
        Path renewed = issueIdentity("renewed", cluster.authorityDirectory, "--write", "new/", "--name", "worker");
        try (Client worker = cluster.createBuilder().tlsDirectory(identity).tcpOnly().build()) {
            for (Path file : List.of(renamed.resolve("tls.crt"), renamed.resolve("tls.key"), renewed.resolve("tls.crt"))) {
                replaceFile(worker, file, identity);
                worker.put("old/key", "x").join();
            }
            replaceFile(worker, renewed.resolve("tls.key"), identity);
            worker.put("new/key", "x").join();
            assertFails(ErrorCode.PERMISSION_DENIED, worker.put("old/key", "x"));
        }
    }

    @Test
    void linksEndOnceTheirAuthorityLeavesTheFile() throws Exception {
        Path identity = issueIdentity("worker", cluster.authorityDirectory, "--write", "");
        cluster.runCommand("certs", "create-ca", directory.resolve("other-ca").toString());
        try (Client worker = cluster.createBuilder().tlsDirectory(identity).build()) {
            waitUntil(() -> writeToAllPartitions(worker) && countPeers(worker, peer -> peer.datagrams.isUsable()) == 3);
            Files.copy(directory.resolve("other-ca/ca.crt"), identity.resolve("ca.crt"), REPLACE_EXISTING);
            waitUntil(() -> countPeers(worker, Peer::isClosed) == 3);
            assertFalse(callOnLoop(worker, worker.engine.pool.tickets::isValid));
            assertFails(ErrorCode.PERMISSION_DENIED, worker.get(key));
        }
    }

    private void performHandshakeAs(String host) throws IOException, CertificateException {
        int port = Integer.parseInt(cluster.endpoints.substring(cluster.endpoints.lastIndexOf(':') + 1));
        try (SocketChannel socket = SocketChannel.open(new InetSocketAddress(InetAddress.getLoopbackAddress(), port))) {
            new Credentials(cluster.adminDirectory).performHandshake(socket, host, port);
        }
    }

    private Path issueIdentity(String name, Path authority, String... flags) throws IOException, InterruptedException {
        Path identity = directory.resolve(name);
        List<String> command = new ArrayList<>(List.of("certs", "issue", identity.toString(), "--role", "client", "--ca-dir", authority.toString()));
        command.addAll(List.of(flags));
        cluster.runCommand(command.toArray(String[]::new));
        return identity;
    }

    /** Gives client a changed ticket, once it has had packets from all nodes, and closes its links. */
    private Tickets.Ticket replaceTicket(UnaryOperator<Tickets.Ticket> change) throws Exception {
        waitUntil(() -> writeToAllPartitions(client) && countPeers(client, peer -> peer.datagrams.isUsable()) == 3);
        Pool pool = client.engine.pool;
        return callOnLoop(client, () -> {
            pool.listPeers().forEach(Peer::closeLinks);
            pool.tickets.current = change.apply(pool.tickets.current);
            return pool.tickets.current;
        });
    }

    private static void replaceFile(Client worker, Path file, Path identity) throws IOException {
        Files.copy(file, identity.resolve(file.getFileName()), REPLACE_EXISTING);
        CompletableFuture.runAsync(worker.engine.pool::closeLinks, worker.engine.loop::execute).join();
    }

    private static void closeConnections(ServerSocket listener) {
        while (!listener.isClosed()) {
            try {
                listener.accept().close();
            } catch (IOException e) {
                return;
            }
        }
    }

    private static boolean writeToAllPartitions(Client writer) {
        return IntStream.range(0, 100).mapToObj(index -> writer.put("spread/" + index, "x")).toList().stream().allMatch(put -> put.join() > 0);
    }

    private static long countPeers(Client owner, Predicate<Peer> condition) {
        return callOnLoop(owner, () -> owner.engine.pool.listPeers().stream().filter(condition).count());
    }
}
