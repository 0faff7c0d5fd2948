package io.github.epochkv;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HostNamesTest {
    private static final long CACHE_SECONDS = 30;

    @Test
    void addressesOfShortNamesAreRecent() {
        assertEquals(List.of(0L, 0L, 1L, 3L, 7L), Stream.of("epochkv", "store1", "node1", "kvs1", "db1").map(HostNamesTest::measureMaxAge).toList());
    }

    @Test
    void addressOfANameWithOneLetterIsRecent() {
        KnownIssue.expectSymptom(measureMaxAge("n1") > 10, "the address of n1 is over 10 s old");
    }

    /** Returns the greatest age in seconds of a result from the JVM's cache, if host is resolved once a second. */
    private static long measureMaxAge(String host) {
        Map<String, Long> lookupTimes = new HashMap<>();
        long maxAge = 0;
        for (long second = 0; second < 200; second++) {
            long lookupTime = lookupTimes.merge(HostNames.selectVariant(host, second), second, (old, now) -> now - old < CACHE_SECONDS ? old : now);
            maxAge = Math.max(maxAge, second - lookupTime);
        }
        return maxAge;
    }
}
