package io.github.epochkv;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;

/** Reads the first keys with a prefix from all partitions that can hold them, and merges those. */
final class Lister {
    private static final int MIN_PAGE_LENGTH = 8;
    private static final int MAX_PAGE_LENGTH = 10_000;

    private final Client client;
    private final Promise<Listing> promise;
    private final PartitionReader reader;
    private final int limit;
    /** It holds up to limit + 1 entries. The last of those only shows that there are more. */
    private final TreeMap<byte[], Entry> merged = new TreeMap<>(Arrays::compareUnsigned);
    private final Set<PartitionReader.Source> finishedSources = new HashSet<>();

    Lister(Client client, String prefix, String startAfter, int limit, Promise<Listing> promise) {
        this.client = client;
        this.limit = limit;
        this.promise = promise;
        reader = new PartitionReader(client.engine, new Scope(prefix, true), null, promise::fail);
        reader.sources.get(0).startAfter = Keys.encode(startAfter);
    }

    void start() {
        promise.abortHandler = reader::stop;
        fetchFirstPage(reader.sources.get(0));
    }

    /** The first page has twice the partition's average share, so that a small limit reads little from many partitions. */
    private void fetchFirstPage(PartitionReader.Source source) {
        fetchPage(source, Math.max(2L * limit / reader.sources.size(), MIN_PAGE_LENGTH));
    }

    private void fetchPage(PartitionReader.Source source, long share) {
        long pageLength = Math.min(Math.min(share, limit + 1L), MAX_PAGE_LENGTH);
        Request request = reader.createRequest(Operation.LIST, source);
        request.arguments.putBytes(Request.START_AFTER, source.startAfter).putNumber(Request.LIMIT, pageLength);
        reader.send(source, request, client.computeDeadline(), page -> {
            for (Entry entry : page.records) {
                source.startAfter = Keys.encode(entry.key);
                merged.put(source.startAfter, entry);
                if (merged.size() - 1 > limit) {
                    merged.pollLastEntry();
                }
            }
            if (page.hasMore && (merged.size() <= limit || Arrays.compareUnsigned(source.startAfter, merged.lastKey()) < 0)) {
                fetchPage(source, 4 * pageLength);
            } else if (finishedSources.add(source) && finishedSources.size() == reader.sources.size()) {
                finish();
            }
        }, this::fetchFirstPage);
    }

    private void finish() {
        List<Cursor.Position> positions = reader.sources.stream().map(source -> new Cursor.Position(source.partition, source.version)).toList();
        promise.succeed(new Listing(merged.values().stream().limit(limit).toList(), merged.size() > limit, reader.createCursor(positions)));
    }
}
