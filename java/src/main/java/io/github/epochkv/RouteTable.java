package io.github.epochkv;

import java.math.BigInteger;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

/** The cached routes. The roots have the numbers rootCount to 2 * rootCount - 1, and a split replaces p by 2p and 2p + 1. */
final class RouteTable {
    private static final int MAX_DEPTH = 32;

    private final long rootCount;
    private final Map<Long, Route> routes = new HashMap<>();
    private final Set<Long> splitPartitions = new HashSet<>();
    private int maxDepth;

    RouteTable(long rootCount) {
        this.rootCount = rootCount;
    }

    Collection<Route> listRoutes() {
        return routes.values();
    }

    List<Long> listRoots() {
        return LongStream.range(rootCount, 2 * rootCount).boxed().toList();
    }

    boolean isValid(long partition) {
        return partition >= rootCount && partition >> MAX_DEPTH < 2 * rootCount;
    }

    boolean isSplit(long partition) {
        return splitPartitions.contains(partition);
    }

    /** Returns the route of the partition that contains hash, or null. */
    Route findByHash(long hash) {
        long count = rootCount << maxDepth;
        return findCovering(count + Xxh3.multiplyHigh(hash, count));
    }

    /** Returns the route of partition or of its ancestor, or null. */
    Route findCovering(long partition) {
        Route route = null;
        for (long ancestor = partition; route == null && ancestor >= rootCount; ancestor /= 2) {
            route = routes.get(ancestor);
        }
        return route;
    }

    long computeFirstHash(long partition) {
        long count = rootCount << getDepth(partition);
        return BigInteger.valueOf(partition - count).shiftLeft(Long.SIZE).add(BigInteger.valueOf(count - 1))
                .divide(BigInteger.valueOf(count)).longValue();
    }

    /** Returns the route in which to store epoch of partition, or null if the table has a later state. */
    Route prepareUpdate(long partition, long epoch) {
        if (!isValid(partition) || isSplit(partition)) {
            return null;
        }
        Route covering = findCovering(partition);
        if (covering != null && covering.partition == partition) {
            return epoch > covering.epoch ? covering : null;
        }
        Route added = new Route(partition);
        if (covering != null) {
            routes.remove(covering.partition).isReplaced = true;
            added.seenVersion = covering.seenVersion;
            added.seenAt = covering.seenAt;
        }
        for (long ancestor = partition / 2; ancestor >= rootCount; ancestor /= 2) {
            splitPartitions.add(ancestor);
        }
        maxDepth = Math.max(maxDepth, getDepth(partition));
        routes.put(partition, added);
        return added;
    }

    private int getDepth(long partition) {
        int depth = 0;
        while (partition >> depth >= 2 * rootCount) {
            depth++;
        }
        return depth;
    }
}
