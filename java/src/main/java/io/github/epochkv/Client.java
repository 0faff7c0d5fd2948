package io.github.epochkv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A client of one cluster. It sends each request straight to the owner of its key, and retries it through failovers, moves
 * and splits. Use one for a whole process: any number of threads can share it.
 *
 * <pre>{@code
 * try (Client client = Client.connect("127.0.0.1:7400");
 *         Lease lease = client.lock("{job-7}/lock").join()) {
 *     lease.put("{job-7}/output", runJob()).join();
 * }
 * }</pre>
 *
 * <p>No method that returns a future blocks. A future fails with an {@link EpochKvException}. Its callbacks may block, and
 * never delay a renewal. Cancelling a future, which {@code orTimeout} also does, aborts the operation, and leaves a write's outcome unknown.
 * No write applies twice, or overwrites a write that this client has started after its future had completed.
 */
public final class Client implements AutoCloseable {
    static final int MAX_PENDING_CALLS = 131_072;

    final Engine engine;
    private final long timeout;

    /** The configuration of a client. */
    public static final class Builder {
        private static final Pattern ADDRESS = Pattern.compile("(?:[\\w.-]+|\\[[\\w:.%]+]):(\\d{1,5})");
        private static final int MAX_PORT = 65_535;

        Clock clock = Clock.createSystemClock();
        Workers workers = Workers.SHARED;
        private final List<String> endpoints;
        private long clusterId;
        private Path tlsDirectory;
        private boolean usesDatagrams = true;
        private long requestTimeout = 15 * Clock.SECOND;

        private Builder(String addresses) {
            endpoints = List.of(addresses.strip().split("\\s*,\\s*", -1));
            for (String endpoint : endpoints) {
                Matcher matcher = ADDRESS.matcher(endpoint);
                if (!matcher.matches() || Integer.parseInt(matcher.group(1)) > MAX_PORT) {
                    throw new IllegalArgumentException("the endpoint \"" + endpoint + "\" is not of the form HOST:PORT");
                }
            }
        }

        /** Names the cluster to use, in hexadecimal as {@code epochkv status} prints it. The default is the first that answers. */
        public Builder clusterId(String hexadecimalId) {
            long parsedId = Long.parseUnsignedLong(hexadecimalId, 16);
            if (parsedId == 0) {
                throw new IllegalArgumentException("the cluster ID is \"" + hexadecimalId + "\", which no cluster has");
            }
            clusterId = parsedId;
            return this;
        }

        /**
         * Uses mutual TLS with {@code ca.crt}, {@code tls.crt} and {@code tls.key} in {@code directory}. The files are read again
         * for each connection, so a renewed certificate needs no restart. One with another subject than the first is ignored.
         */
        public Builder tlsDirectory(Path directory) {
            tlsDirectory = Objects.requireNonNull(directory);
            return this;
        }

        /** Sends nothing over UDP. The client then makes a TLS handshake with each owner, and not one with the whole cluster. */
        public Builder tcpOnly() {
            usesDatagrams = false;
            return this;
        }

        /** Limits each operation, retries included, except the waits for a lock, a transfer or an event. The default is 15 seconds. */
        public Builder requestTimeout(Duration duration) {
            requestTimeout = Clock.convertTimeout(duration);
            return this;
        }

        /**
         * Creates the client. It connects with its first operation.
         *
         * @throws IllegalArgumentException if the TLS directory holds no valid identity
         */
        public Client build() {
            Credentials credentials = tlsDirectory == null ? null : new Credentials(tlsDirectory);
            workers.startReserveThreads();
            Engine created = new Engine(clock, endpoints, clusterId, credentials, usesDatagrams);
            created.loop.start(workers, cause -> created.close(new EpochKvException(ErrorCode.CLOSED, "the client has failed: " + cause, cause)));
            return new Client(created, requestTimeout);
        }
    }

    private Client(Engine engine, long timeout) {
        this.engine = engine;
        this.timeout = timeout;
    }

    /**
     * Starts a configuration. {@code endpoints} is a comma-separated list of the native addresses of any storage nodes, as
     * {@code HOST:PORT}. The client finds the others through them.
     */
    public static Builder builder(String endpoints) {
        return new Builder(endpoints);
    }

    /** Creates a client without TLS, and with the defaults of {@link Builder}. */
    public static Client connect(String endpoints) {
        return builder(endpoints).build();
    }

    /** Returns a view of this client with another request timeout. Closing either closes both. */
    public Client withTimeout(Duration duration) {
        return new Client(engine, Clock.convertTimeout(duration));
    }

    /** Reads {@code key}. The result is empty if that is absent. */
    public CompletableFuture<Optional<Entry>> get(String key) {
        return send(new Request(Operation.GET, key), ErrorCode.NOT_FOUND,
                call -> call.error == null ? Optional.of(call.response.entry) : Optional.empty());
    }

    /** Sets the value of {@code key}, and returns its new version. */
    public CompletableFuture<Long> put(String key, byte[] value) {
        return put(key, value, WriteOptions.defaults());
    }

    /** Is {@link #put(String, byte[])} with the UTF-8 encoding of {@code value}. */
    public CompletableFuture<Long> put(String key, String value) {
        return put(key, value.getBytes(UTF_8));
    }

    /** Sets the value of {@code key} if the conditions of {@code options} hold, and returns its new version. */
    public CompletableFuture<Long> put(String key, byte[] value, WriteOptions options) {
        return send(options.applyTo(new Request(Operation.PUT, key).setValue(value)), call -> call.response.entry.version);
    }

    /** Is {@link #put(String, byte[], WriteOptions)} with the UTF-8 encoding of {@code value}. */
    public CompletableFuture<Long> put(String key, String value, WriteOptions options) {
        return put(key, value.getBytes(UTF_8), options);
    }

    /** Removes {@code key}, and returns the version of the deletion. The result is empty if the key was absent. */
    public CompletableFuture<OptionalLong> delete(String key) {
        return delete(key, WriteOptions.defaults());
    }

    /** Is {@link #delete(String)} if the conditions of {@code options} hold. */
    public CompletableFuture<OptionalLong> delete(String key, WriteOptions options) {
        return send(options.applyTo(new Request(Operation.DELETE, key)), ErrorCode.NOT_FOUND,
                call -> call.error == null ? OptionalLong.of(call.response.entry.version) : OptionalLong.empty());
    }

    /** Runs {@code transaction}. If a condition is false, it applies nothing, and fails with {@code CONDITION_FAILED} or {@code LEASE_LOST}. */
    public CompletableFuture<Transaction.Result> commit(Transaction transaction) {
        Request request = transaction.createRequest();
        transaction.endHandlesOfOtherClients(engine);
        return send(request, Transaction::createResult);
    }

    /**
     * Finds out what became of a write that has failed with {@link ErrorCode#UNKNOWN}. The future has the version
     * that was written, or fails with the write's own error, with {@code NEVER_APPLIED}, or with {@code UNKNOWN} again.
     *
     * @throws IllegalArgumentException if {@code unknown} has another code, or is that of an acquisition, which leaves nothing to resolve
     */
    public CompletableFuture<Long> resolve(EpochKvException unknown) {
        if (unknown.resolution == null) {
            throw new IllegalArgumentException("the exception is not that of a write with an unknown outcome: " + unknown.getMessage());
        }
        Promise<Long> promise = new Promise<>(engine);
        engine.loop.execute(() -> {
            EventLoop.Timer timer = engine.loop.createTimer(() -> promise.fail(unknown));
            timer.set(computeDeadline());
            unknown.resolution.thenAcceptAsync(call -> {
                timer.set(Clock.NEVER);
                if (call.error == null) {
                    promise.succeed(call.response.entry.version);
                } else {
                    promise.fail(call.hasOutcome() ? call.error : unknown);
                }
            }, engine.loop::execute);
        });
        return promise;
    }

    /** Is {@link #lock(String, LeaseOptions)} with the default options. */
    public CompletableFuture<Lease> lock(String key) {
        return lock(key, LeaseOptions.defaults());
    }

    /**
     * Waits for the lease on {@code key}, in first-come order. After any failure or a cancellation, the caller holds nothing
     * and has left the queue, or does so soon. An interrupt of the future's {@code get} cancels it, as for every acquisition.
     */
    public CompletableFuture<Lease> lock(String key, LeaseOptions options) {
        return acquire(Acquisition.Kind.LOCK, key, 0, options, options.maxWait, lease -> lease);
    }

    /** Acquires the lease on {@code key} if it is free, and otherwise fails with {@link ErrorCode#LEASE_HELD}. */
    public CompletableFuture<Lease> tryLock(String key, LeaseOptions options) {
        return acquire(Acquisition.Kind.TRY_LOCK, key, 0, options, timeout, lease -> lease);
    }

    /**
     * Waits until a {@link Lease#transfer} has passed the lease on {@code key} to the holder of {@code options}, and takes it.
     * The lease keeps its value. It fails with {@link ErrorCode#NOT_FOUND} if the key is or becomes free.
     */
    public CompletableFuture<Lease> claim(String key, LeaseOptions options) {
        return acquire(Acquisition.Kind.CLAIM, key, 0, options, options.maxWait, lease -> lease);
    }

    /**
     * Renews the existing lease with {@code token}, such as one from a transaction, and returns a handle that goes on doing so.
     * {@code session} is the one to which the lease is attached, or null.
     */
    public CompletableFuture<Lease> resumeLease(String key, long token, Session session) {
        LeaseOptions options = session == null ? LeaseOptions.defaults() : LeaseOptions.defaults().inSession(session);
        return acquire(Acquisition.Kind.RESUME, key, WriteOptions.checkPositive("token", token), options, timeout, lease -> lease);
    }

    /** Acquires the lease on {@code key}, such as {@code hosts/web-17}, as a session, or fails with {@link ErrorCode#LEASE_HELD}. */
    public CompletableFuture<Session> openSession(String key, LeaseOptions options) {
        return acquire(Acquisition.Kind.SESSION, key, 0, options, timeout, Session::new);
    }

    /** Returns the election on {@code key}. It sends nothing. */
    public Election getElection(String key) {
        return new Election(this, key);
    }

    /** Reads all keys that start with {@code prefix}. The request timeout applies to each page of each partition. */
    public CompletableFuture<Listing> list(String prefix) {
        return list(prefix, "", Integer.MAX_VALUE);
    }

    /** Reads up to {@code limit} keys that start with {@code prefix} and follow {@code startAfter}. To watch, keep the first page's cursor. */
    public CompletableFuture<Listing> list(String prefix, String startAfter, int limit) {
        Promise<Listing> promise = new Promise<>(engine);
        engine.loop.execute(new Lister(this, prefix, startAfter, (int) WriteOptions.checkPositive("limit", limit), promise)::start);
        return promise;
    }

    /** Starts a watch of {@code key}. Once the future has completed, the watcher misses no change. */
    public CompletableFuture<Watcher> watch(String key, WatchOptions options) {
        Watcher watcher = new Watcher(engine, key, options);
        Promise<Watcher> promise = new Promise<>(engine);
        engine.loop.execute(() -> watcher.start(promise, computeDeadline()));
        return promise;
    }

    /** Ends all operations and handles, and closes the sockets. It releases nothing: the leases expire by themselves. */
    @Override
    public void close() {
        CompletableFuture<Void> closed = new CompletableFuture<>();
        engine.loop.execute(() -> {
            engine.close(new EpochKvException(ErrorCode.CLOSED, "the client is closed"));
            closed.complete(null);
        });
        closed.join();
    }

    long computeDeadline() {
        return engine.loop.clock.getTime() + timeout;
    }

    <T> CompletableFuture<T> send(Request request, Function<Call, T> converter) {
        return send(request, null, converter);
    }

    /** Runs converter on the event loop, after a success or a failure with acceptedCode. */
    <T> CompletableFuture<T> send(Request request, ErrorCode acceptedCode, Function<Call, T> converter) {
        Promise<T> promise = new Promise<>(engine);
        if (checkSessions(request, promise) && admit(promise, request.hasPriority)) {
            startCall(request, promise, call -> {
                if (call.error == null || call.error.getCode() == acceptedCode) {
                    promise.succeed(converter.apply(call));
                } else {
                    promise.fail(call.error);
                }
            });
        } else { // A release ends its handle even if it does not start.
            engine.loop.execute(() -> engine.leases.observeUnsent(request));
        }
        return promise;
    }

    /** Passes request to the event loop, where handler runs. */
    void startCall(Request request, Promise<?> promise, Consumer<Call> handler) {
        Call call = new Call(request, computeDeadline(), handler);
        engine.loop.execute(() -> {
            promise.abortHandler = cause -> engine.cancel(call, cause);
            engine.start(call);
        });
    }

    /** Fails promise if a session of request has ended, which the owner of its key cannot tell. */
    private static boolean checkSessions(Request request, Promise<?> promise) {
        for (Session session : request.sessions) {
            EpochKvException cause = session.lease.findEndCause();
            if (cause != null) {
                promise.obtrudeException(
                        new EpochKvException(ErrorCode.LEASE_LOST, "the session \"" + session.getKey() + "\" has ended", cause));
                return false;
            }
        }
        return true;
    }

    /** Fails promise if the client has too many operations. Renewals with a value may exceed the limit by a quarter. */
    private boolean admit(Promise<?> promise, boolean hasPriority) {
        long pendingCount = engine.countPendingCalls();
        boolean hasRoom = pendingCount < MAX_PENDING_CALLS + (hasPriority ? MAX_PENDING_CALLS / 4 : 0);
        if (!hasRoom) {
            promise.obtrudeException(new EpochKvException(ErrorCode.TOO_MANY_REQUESTS, "the client has " + pendingCount + " pending operations"));
        }
        return hasRoom;
    }

    private <T> CompletableFuture<T> acquire(Acquisition.Kind kind, String key, long token, LeaseOptions options, long maxWait,
            Function<Lease, T> wrapper) {
        Keys.encode(key); // An invalid key fails here, and not on the event loop.
        if (options.session != null && options.session.lease.client.engine != engine) {
            throw new IllegalArgumentException("the session \"" + options.session.getKey() + "\" belongs to another client");
        }
        Promise<T> promise = new AcquisitionPromise<>(engine);
        // A resumed lease was the caller's before the call, and stays so after a cancellation.
        Acquisition acquisition = new Acquisition(this, kind, key, options,
                lease -> promise.succeed(wrapper.apply(lease), kind == Acquisition.Kind.RESUME ? lease::detach : lease::release), promise::fail);
        if (admit(promise, false)) {
            engine.loop.execute(() -> {
                promise.abortHandler = acquisition::cancel;
                acquisition.start(token, maxWait);
            });
        }
        return promise;
    }
}
