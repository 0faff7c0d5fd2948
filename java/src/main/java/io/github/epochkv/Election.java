package io.github.epochkv;

import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Chooses one leader among the candidates for a key. It is a lock whose holder publishes a value. */
public final class Election {
    private static final long LONG_POLL_MILLIS = 2000;

    private final Client client;
    private final String key;

    Election(Client client, String key) {
        this.client = client;
        this.key = key;
    }

    /**
     * Waits until the caller leads, in first-come order. Observers see the value of {@code options}.
     * {@link Lease#setValue} replaces it, and {@link Lease#release} resigns.
     */
    public CompletableFuture<Lease> campaign(LeaseOptions options) {
        return client.lock(key, options);
    }

    /** Returns the current leader, if there is one. */
    public CompletableFuture<Optional<Entry>> getLeader() {
        return client.send(new Request(Operation.GET, key), ErrorCode.NOT_FOUND, Election::findLeader);
    }

    /**
     * Waits, also through outages, until the leader or its value differs from {@code known}, and returns the latest state.
     * Pass each result to the next call. An empty {@code known} waits for any leader.
     */
    public CompletableFuture<Optional<Entry>> waitForChange(Optional<Entry> known) {
        Promise<Optional<Entry>> promise = new Promise<>(client.engine);
        Request read = new Request(Operation.GET, key);
        Entry knownLeader = known.orElseGet(Entry::new);
        client.engine.loop.execute(() -> sendStep(read, knownLeader, promise));
        return promise;
    }

    /** Alternates a read with watches that end at the first event after it. */
    private void sendStep(Request request, Entry known, Promise<Optional<Entry>> promise) {
        Call step = new Call(request, Clock.NEVER, call -> {
            Status status = call.response == null ? null : call.response.status;
            if (!call.hasOutcome()) {
                promise.fail(call.error);
            } else if (request.operation == Operation.GET && isDifferent(findLeader(call).orElseGet(Entry::new), known)) {
                promise.succeed(findLeader(call));
            } else if (status == Status.HISTORY_LOST || call.response.events.stream().anyMatch(event -> isChange(event, known))) {
                sendStep(new Request(Operation.GET, key), known, promise);
            } else {
                Request watch = new Request(Operation.WATCH, key);
                watch.clusterId = request.clusterId;
                watch.afterVersion = call.response.commitVersion;
                watch.waitMillis = LONG_POLL_MILLIS;
                sendStep(watch, known, promise);
            }
        });
        promise.abortHandler = cause -> client.engine.cancel(step, cause);
        client.engine.start(step);
    }

    private static Optional<Entry> findLeader(Call read) {
        return Optional.of(read.response.entry).filter(entry -> entry.token != 0);
    }

    private static boolean isChange(Event event, Entry known) {
        return event.type() != Event.Type.RENEW || isDifferent(event.entry(), known);
    }

    private static boolean isDifferent(Entry leader, Entry known) {
        return leader.token != known.token || !Arrays.equals(leader.value, known.value);
    }
}
