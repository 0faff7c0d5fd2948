package io.github.epochkv;

import static io.github.epochkv.Cluster.assertFails;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Expected failures for the open bugs of the client. */
class KnownIssuesTest extends ClusterTestBase {
    @Test
    void closeReleasesAnAttachedLockAfterAFailedTransaction() {
        Session session = client.openSession(key + "/session", LeaseOptions.defaults().withTtl(Duration.ofHours(1))).join();
        try (Lease lease = client.lock(key, LeaseOptions.defaults().inSession(session)).join()) {
            assertFails(ErrorCode.CONDITION_FAILED, client.commit(new Transaction().ifAbsent(key).release(lease)));
        }
        KnownIssue.expectSymptom(client.get(key).join().isPresent(), "the key is held after close, expected a release");
    }
}
