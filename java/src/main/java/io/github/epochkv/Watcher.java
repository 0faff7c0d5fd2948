package io.github.epochkv;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Reports every change of a key or a prefix, each key's in order, or ends with {@link ErrorCode#HISTORY_LOST}. It waits
 * through outages. It buffers one page for each partition, so read it steadily: the cluster keeps about 30 seconds of history.
 */
public final class Watcher implements AutoCloseable {
    /** It also bounds the time to notice a silent owner. */
    private static final long LONG_POLL_MILLIS = 2000;

    private final Engine engine;
    private final boolean skipsRenewals;
    /** Its monitor guards the remaining fields. */
    private final PartitionReader reader;
    /** The sources with a page. A source is polled again, and so can split, only once that is delivered. */
    private final Set<PartitionReader.Source> readySources = new LinkedHashSet<>();
    /** The sources whose pages the pending future has got. They count as delivered only if it completes with them. */
    private List<PartitionReader.Source> offeredSources = List.of();
    private List<Event> offeredEvents;
    private Promise<List<Event>> pending;
    private Promise<Watcher> opening;
    private int probedCount;
    private EpochKvException failure;

    Watcher(Engine engine, String key, WatchOptions options) {
        this.engine = engine;
        skipsRenewals = options.skipsRenewals;
        reader = new PartitionReader(engine, new Scope(key, options.isPrefix), options.cursor, this::handleFailure);
    }

    /**
     * Returns the next events, once there is at least one. No event is lost if the future is cancelled.
     *
     * @throws IllegalStateException if the previous future has not completed
     */
    public CompletableFuture<List<Event>> next() {
        Promise<List<Event>> promise = new Promise<>(engine);
        List<PartitionReader.Source> delivered;
        synchronized (reader) {
            if (pending != null && !pending.isDone()) {
                throw new IllegalStateException("the future of the previous call of next has not completed");
            }
            delivered = listDeliveredSources();
            for (PartitionReader.Source source : delivered) {
                source.version = source.page.commitVersion;
                source.page = null;
                readySources.remove(source);
            }
            offeredSources = List.of();
            pending = promise;
        }
        // After the client's end this thread runs other watchers' tasks too, so it must not hold the monitor.
        engine.loop.execute(() -> {
            delivered.forEach(this::pollPartition);
            offerEvents();
        });
        return promise;
    }

    /**
     * Waits for the next events, and returns none if {@code timeout} passes first.
     *
     * @throws EpochKvException if the watch has ended
     */
    public List<Event> poll(Duration timeout) throws InterruptedException {
        CompletableFuture<List<Event>> future = next();
        try {
            future.get(TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS);
        } catch (TimeoutException | ExecutionException e) {
            completeFromBuffer(future);
        } catch (InterruptedException e) {
            if (future.cancel(false)) {
                throw e;
            }
            Thread.currentThread().interrupt();
        }
        try {
            return future.join();
        } catch (CompletionException e) {
            throw ((EpochKvException) e.getCause()).copyWithStackTrace();
        }
    }

    /** Returns the position after the events that have been returned so far. */
    public Cursor getCursor() {
        synchronized (reader) {
            Set<PartitionReader.Source> delivered = Set.copyOf(listDeliveredSources());
            return reader.createCursor(reader.sources.stream().map(source -> new Cursor.Position(source.partition,
                    delivered.contains(source) ? source.page.commitVersion : source.version)).toList());
        }
    }

    /** Ends the watch. A pending or later {@link #next} fails with {@link ErrorCode#CLOSED}. */
    @Override
    public void close() {
        engine.loop.execute(() -> reader.stop(new EpochKvException(ErrorCode.CLOSED, "the watcher is closed")));
    }

    /** Completes promise once every partition has confirmed the right to read, and has a version. */
    void start(Promise<Watcher> promise, long deadline) {
        opening = promise;
        promise.abortHandler = reader::stop;
        List.copyOf(reader.sources).forEach(source -> probePartition(source, deadline));
    }

    private void probePartition(PartitionReader.Source source, long deadline) {
        reader.send(source, reader.createRequest(Operation.PROBE, source), deadline, response -> {
            if (++probedCount == reader.sources.size()) {
                opening.succeed(this, this::close);
                opening = null;
                List.copyOf(reader.sources).forEach(this::pollPartition);
            }
        }, child -> probePartition(child, deadline));
    }

    private void pollPartition(PartitionReader.Source source) {
        Request request = reader.createRequest(Operation.WATCH, source);
        request.arguments.putFlag(Request.SKIP_RENEWALS, skipsRenewals);
        request.afterVersion = source.version;
        request.waitMillis = LONG_POLL_MILLIS;
        reader.send(source, request, Clock.NEVER, page -> {
            if (page.events.isEmpty()) {
                source.version = Math.max(source.version, page.commitVersion);
                pollPartition(source);
            } else {
                source.page = page;
                readySources.add(source);
                offerEvents();
            }
        }, this::pollPartition);
    }

    private List<PartitionReader.Source> listDeliveredSources() {
        boolean isDelivered = pending != null && pending.isDone() && !pending.isCompletedExceptionally() && pending.join() == offeredEvents;
        return isDelivered ? offeredSources : List.of();
    }

    /** Sets offeredEvents and offeredSources, and reports whether there are any. */
    private boolean collectReadyEvents() {
        if (readySources.isEmpty() || failure != null && failure.getCode() == ErrorCode.CLOSED) {
            return false;
        }
        offeredSources = List.copyOf(readySources);
        offeredEvents = new ArrayList<>();
        offeredSources.forEach(source -> offeredEvents.addAll(source.page.events));
        return true;
    }

    /** Completes the future of a poll whose timeout may have passed before the event loop has offered it anything. */
    private void completeFromBuffer(CompletableFuture<List<Event>> future) {
        List<Event> events;
        EpochKvException cause;
        synchronized (reader) {
            if (future.isDone()) {
                return;
            }
            events = !offeredSources.isEmpty() || collectReadyEvents() ? offeredEvents : List.of();
            cause = failure;
        }
        if (events.isEmpty() && cause != null) {
            future.completeExceptionally(cause);
        } else {
            future.complete(events);
        }
    }

    private void offerEvents() {
        synchronized (reader) {
            if (pending == null || pending.isDone() || !offeredSources.isEmpty()) {
                return;
            }
            if (collectReadyEvents()) {
                pending.succeed(offeredEvents);
            } else if (failure != null) {
                pending.fail(failure);
            }
        }
    }

    private void handleFailure(EpochKvException cause) {
        failure = cause;
        if (opening != null) {
            opening.fail(cause);
        }
        offerEvents();
    }
}
