package io.github.epochkv;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The keys with an unresolved write. Calls that start later wait, so that the write cannot overtake those. An earlier call
 * is concurrent with the write and does not wait, because overlapping barriers could hold it back without end.
 */
final class Barriers {
    /** The sequence numbers of each key's barriers. */
    private final TreeMap<String, TreeSet<Long>> sequences = new TreeMap<>();
    private long lastSequence;

    record Barrier(List<String> keys, long sequence) { }

    long getLastSequence() {
        return lastSequence;
    }

    Barrier add(List<String> keys) {
        Barrier barrier = new Barrier(keys, ++lastSequence);
        keys.forEach(key -> sequences.computeIfAbsent(key, absent -> new TreeSet<>()).add(barrier.sequence));
        return barrier;
    }

    void remove(Barrier barrier) {
        barrier.keys.forEach(key -> sequences.computeIfPresent(key, (same, set) -> set.remove(barrier.sequence) && set.isEmpty() ? null : set));
    }

    /** startSequence is the result of getLastSequence at the start of request. */
    boolean isBlocked(Request request, long startSequence) {
        if (sequences.isEmpty()) {
            return false;
        }
        return switch (request.operation) {
            case RESOLVE, PROBE, WATCH -> false;
            case LIST -> isPrefixBlocked(request.key, startSequence);
            default -> request.listKeys().stream().map(sequences::get).anyMatch(set -> set != null && set.first() <= startSequence);
        };
    }

    private boolean isPrefixBlocked(String prefix, long startSequence) {
        for (Map.Entry<String, TreeSet<Long>> entry : sequences.tailMap(prefix).entrySet()) {
            if (!entry.getKey().startsWith(prefix)) {
                return false;
            } else if (entry.getValue().first() <= startSequence) {
                return true;
            }
        }
        return false;
    }
}
