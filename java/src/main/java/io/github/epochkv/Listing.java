package io.github.epochkv;

import java.util.List;

/**
 * The result of a list. It is not a snapshot: partitions are read at different times.
 *
 * @param entries the keys, in the order of their UTF-8 bytes
 * @param hasMore whether further keys follow the last one
 * @param cursor the position from which a watch of the prefix misses no change. That can repeat a change that the list shows.
 */
public record Listing(List<Entry> entries, boolean hasMore, Cursor cursor) {
}
