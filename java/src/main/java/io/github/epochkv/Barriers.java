package io.github.epochkv;

import java.util.List;
import java.util.TreeMap;

/** The keys with an unresolved write. New calls on them wait, so that the write cannot overtake those. */
final class Barriers {
    private final TreeMap<String, Integer> writeCounts = new TreeMap<>();

    void add(List<String> keys) {
        keys.forEach(key -> writeCounts.merge(key, 1, Integer::sum));
    }

    void remove(List<String> keys) {
        keys.forEach(key -> writeCounts.compute(key, (same, count) -> count == 1 ? null : count - 1));
    }

    boolean isBlocked(Request request) {
        if (writeCounts.isEmpty()) {
            return false;
        }
        return switch (request.operation) {
            case RESOLVE, PROBE, WATCH -> false;
            case LIST -> {
                String next = writeCounts.ceilingKey(request.key);
                yield next != null && next.startsWith(request.key);
            }
            default -> request.listKeys().stream().anyMatch(writeCounts::containsKey);
        };
    }
}
