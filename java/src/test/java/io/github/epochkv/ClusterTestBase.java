package io.github.epochkv;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test class a cluster, and each test two new clients and a new key. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class ClusterTestBase {
    static Cluster cluster;

    final Client client = cluster.createBuilder().build();
    final Client otherClient = cluster.createBuilder().build();
    final String key = Cluster.createKey();

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new Cluster(directory);
    }

    @AfterAll
    static void stopCluster() throws InterruptedException {
        cluster.stop();
    }

    @AfterEach
    void closeClients() {
        client.close();
        otherClient.close();
    }
}
