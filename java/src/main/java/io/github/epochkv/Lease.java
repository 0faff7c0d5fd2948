package io.github.epochkv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/**
 * A held lease, which renews itself every quarter of its TTL. The handle ends before anyone else can get the lease, and
 * never becomes valid again. A process can be paused right after a check, so pass {@link #getToken} to whatever the work changes.
 * Any thread may use it.
 */
public final class Lease implements AutoCloseable {
    static final int RENEWALS_PER_TTL = 4;
    private static final long MAX_RETRY_DELAY = 512 * Clock.MILLISECOND;

    final long clusterId;
    /** Is 0 unless the lease is a session. */
    final long sessionProof;
    final Client client;
    /** Is true if the caller has supplied the token. */
    final boolean isResumed;
    /** Is true while each request that should have freed the lease has failed. {@link Orphans} sets it. */
    volatile boolean needsRelease;

    private final Engine engine;
    private final String key;
    private final long token;
    private final LeaseOptions options;
    /** The handle whose deadline this one has: itself, or that of its session. */
    private final Lease deadlineOwner;
    private final CompletableFuture<EpochKvException> ending = new CompletableFuture<>();
    private final AtomicBoolean isGivenUp = new AtomicBoolean();

    /** Guards deadline and endCause, so that no renewal extends a deadline that any thread has seen pass. */
    private final Object stateLock = new Object();
    private long deadline;
    private EpochKvException endCause;

    /** The event loop owns the remaining fields. The timer runs at the next renewal, or at the deadline during one. */
    private final EventLoop.Timer timer;
    private final Set<Lease> attachedLeases = new LinkedHashSet<>();
    private Call renewal;

    /** confirmation is the call that has acquired or renewed the lease. */
    Lease(Client client, String key, long token, LeaseOptions options, Call confirmation, boolean isResumed) {
        this.isResumed = isResumed;
        this.client = client;
        this.key = key;
        this.token = token;
        this.options = options;
        engine = client.engine;
        clusterId = confirmation.request.clusterId;
        sessionProof = confirmation.response.sessionProof;
        deadlineOwner = options.session == null ? this : options.session.lease;
        deadline = confirmation.firstAttemptAt + getValidity();
        timer = engine.loop.createTimer(this::renew);
        engine.leases.add(this);
        if (deadlineOwner == this) {
            // The first renewal has a random phase, so that workers that have started together do not renew together.
            long period = options.ttl / RENEWALS_PER_TTL;
            timer.set(engine.leases.alignRenewal(confirmation.firstAttemptAt + ThreadLocalRandom.current().nextLong(period / 2, period), period));
        } else {
            deadlineOwner.attachedLeases.add(this);
        }
    }

    /** Returns the lease's key. */
    public String getKey() {
        return key;
    }

    /** Returns the fencing token, which is higher than that of every earlier holder of the key. */
    public long getToken() {
        return token;
    }

    /** Reports whether the lease is held at this moment. It reads the clock, so it is right after a pause too. */
    public boolean isValid() {
        return findEndCause() == null;
    }

    /**
     * Requires that the lease is held at this moment.
     *
     * @throws EpochKvException with the reason for the end of the handle
     */
    public void checkValid() {
        EpochKvException cause = findEndCause();
        if (cause != null) {
            throw cause.copyWithStackTrace();
        }
    }

    /** Returns the time for which the lease is certain to last without another renewal, or zero if the handle has ended. */
    public Duration getRemainingTime() {
        synchronized (deadlineOwner.stateLock) {
            return Duration.ofNanos(isValid() ? Math.max(deadlineOwner.deadline - engine.loop.clock.getTime(), 0) : 0);
        }
    }

    /**
     * Returns a future that completes normally, on a thread of its own, when the handle ends. Its value is the reason:
     * {@code LEASE_LOST}, {@code LEASE_UNCONFIRMED}, {@code LEASE_RELEASED}, {@code WRONG_CLUSTER} or {@code CLOSED}.
     */
    public CompletableFuture<EpochKvException> whenEnded() {
        return ending.thenApplyAsync(Function.identity(), engine.loop.workers.leaseEnds);
    }

    /** Renews the lease with a new value, and returns its version. */
    public CompletableFuture<Long> setValue(byte[] value) {
        Request request = createRequest(Operation.LEASE_RENEW).setValue(value);
        request.arguments.putFlag(Request.HAS_VALUE, true);
        return sendIfValid(request, call -> {
            extendDeadline(call);
            return call.response.entry.version;
        });
    }

    /** Is {@link #setValue(byte[])} with the UTF-8 encoding of {@code value}. */
    public CompletableFuture<Long> setValue(String value) {
        return setValue(value.getBytes(UTF_8));
    }

    /** Writes a key that has the lease's <code>{tag}</code>, only if the lease is still held. Returns the key's version. */
    public CompletableFuture<Long> put(String otherKey, byte[] value) {
        return commit(new Transaction().ifToken(key, token).put(otherKey, value));
    }

    /** Writes a key of any tag under {@link Transaction#ifFence}. That can apply after the lease's end, until a later holder fences the key. */
    public CompletableFuture<Long> putFenced(String otherKey, byte[] value) {
        return commit(new Transaction().ifFence(otherKey, key, token).put(otherKey, value));
    }

    /**
     * Ends the handle, and then frees the lease. Stop the work first. After a failure, the lease expires by itself,
     * or is released later if it has a session.
     */
    public CompletableFuture<Void> release() {
        return giveUp(createRequest(Operation.LEASE_RELEASE));
    }

    /**
     * Ends the handle, and then passes the lease to the holder named {@code successor}, with its value and a higher token.
     * The successor must call {@link Client#claim} within the TTL.
     *
     * @throws IllegalArgumentException if {@code successor} is empty or too long, or the lease is shared
     */
    public CompletableFuture<Void> transfer(String successor) {
        if (isShared()) {
            throw new IllegalArgumentException("the lease \"" + key + "\" is shared, and cannot be transferred");
        }
        Request request = createRequest(Operation.LEASE_TRANSFER);
        request.arguments.putText(Request.HOLDER, LeaseOptions.checkHolder(successor));
        return giveUp(request);
    }

    /**
     * Releases the lease, and waits for the answer. It does nothing after {@link #release} or {@link #transfer}, or after
     * another request to free the lease, unless that has failed.
     *
     * @throws EpochKvException if the lease had been lost, so that the work may have overlapped with another holder's
     */
    @Override
    public void close() {
        EpochKvException cause = findEndCause();
        boolean hasEndedByRequest = cause != null && cause.getCode() == ErrorCode.LEASE_RELEASED;
        if (isGivenUp.get() || hasEndedByRequest && !needsRelease) {
            return;
        }
        CompletableFuture<Void> released = release();
        if (cause != null && !hasEndedByRequest) {
            checkValid();
        }
        try {
            released.join();
        } catch (CompletionException e) {
            // The handle was valid to its end. Unless the lease has been revoked, it is free now or expires by itself.
            if (!hasEndedByRequest && e.getCause() instanceof EpochKvException error && error.isLeaseGone()) {
                throw createError(ErrorCode.LEASE_LOST).copyWithStackTrace();
            }
        }
    }

    long getTtl() {
        return options.ttl;
    }

    boolean isShared() {
        return options.permitCount != 0;
    }

    EpochKvException createError(ErrorCode code) {
        return new EpochKvException(code, "the lease \"" + key + "\" with token " + token + " has ended: " + code);
    }

    /** Ends the handle, unless it has ended for an earlier reason. Only the event loop may call it. */
    void end(EpochKvException cause) {
        EpochKvException firstCause = recordEnd(cause);
        if (ending.complete(firstCause)) {
            timer.set(Clock.NEVER);
            engine.leases.remove(this);
            deadlineOwner.attachedLeases.remove(this);
            new ArrayList<>(attachedLeases).forEach(attached -> attached.end(firstCause));
            engine.cancel(renewal, firstCause);
        }
    }

    /** Precedes a request that frees the lease by its token. Only the event loop may call it. */
    void endByRequest() {
        end(createError(ErrorCode.LEASE_RELEASED));
        if (!isGivenUp.get()) {
            engine.leases.orphans.add(this, options.ttl);
        }
    }

    boolean hasLiveSession() {
        return deadlineOwner != this && deadlineOwner.isValid();
    }

    /** Ends the handle, and leaves the lease. Any thread may call it. */
    void detach() {
        EpochKvException cause = recordEnd(createError(ErrorCode.CLOSED));
        engine.loop.execute(() -> end(cause));
    }

    /** Precedes a release by another client, whose requests this one does not see. Any thread may call it. */
    void endAsReleased() {
        recordEnd(createError(ErrorCode.LEASE_RELEASED));
        engine.loop.execute(() -> {
            engine.leases.observeUnsent(createRequest(Operation.LEASE_RELEASE));
            needsRelease = false; // The other client's request may be unfinished.
        });
    }

    /** Returns the reason for the end of the handle, or null if it is valid. */
    EpochKvException findEndCause() {
        return recordEnd(null);
    }

    private EpochKvException recordEnd(EpochKvException cause) {
        synchronized (deadlineOwner.stateLock) {
            if (endCause == null && deadlineOwner != this) {
                endCause = deadlineOwner.findEndCause();
            } else if (endCause == null && engine.loop.clock.getTime() >= deadline) {
                endCause = createError(ErrorCode.LEASE_UNCONFIRMED);
            }
            endCause = endCause == null ? cause : endCause;
            return endCause;
        }
    }

    /** The margin covers clocks whose rates differ by 1%, and a late timer. */
    private long getValidity() {
        return options.ttl - options.ttl / 100 - 5 * Clock.MILLISECOND;
    }

    Request createRequest(Operation operation) {
        Request request = new Request(operation, key);
        request.clusterId = clusterId;
        request.token = token;
        return request;
    }

    private CompletableFuture<Long> commit(Transaction transaction) {
        Request request = transaction.createRequest();
        request.clusterId = clusterId;
        return sendIfValid(request, call -> call.response.entry.version);
    }

    private CompletableFuture<Long> sendIfValid(Request request, Function<Call, Long> converter) {
        EpochKvException cause = findEndCause();
        return cause == null ? client.send(request, converter) : CompletableFuture.failedFuture(cause);
    }

    private CompletableFuture<Void> giveUp(Request request) {
        isGivenUp.set(true);
        recordEnd(createError(ErrorCode.LEASE_RELEASED));
        Promise<Void> promise = new Promise<>(engine);
        client.startCall(request, promise, call -> {
            if (call.error == null) {
                promise.succeed(null);
            } else {
                promise.fail(call.error);
            }
            if (call.error != null && !call.error.isLeaseGone() && hasLiveSession()) {
                engine.leases.orphans.add(this, Clock.addJitter(Orphans.RELEASE_RETRY_DELAY));
            }
        });
        return promise;
    }

    private void renew() {
        EpochKvException cause = findEndCause();
        if (cause != null) {
            end(cause);
            return;
        }
        timer.set(deadline);
        renewal = new Call(createRequest(Operation.LEASE_RENEW), deadline, this::handleRenewal);
        renewal.skipsBarriers = true; // A write that could free the lease has ended this handle.
        engine.start(renewal);
    }

    private void handleRenewal(Call call) {
        renewal = null;
        if (call.error == null) {
            extendDeadline(call);
        } else if (!ending.isDone()) {
            timer.set(Math.min(deadline, engine.loop.now + Clock.addJitter(Math.min(options.ttl / 16, MAX_RETRY_DELAY))));
        }
    }

    private void extendDeadline(Call call) {
        synchronized (stateLock) {
            if (deadlineOwner != this || !isValid()) {
                return;
            }
            deadline = Math.max(deadline, call.firstAttemptAt + getValidity());
        }
        long period = options.ttl / RENEWALS_PER_TTL;
        // The fleet's delayed renewals have waited for the same event, so each client takes its own phase again.
        long delay = engine.loop.now - call.startedAt > period / 4 ? period / 2 + engine.leases.getPhase(period) : period;
        timer.set(renewal == null ? engine.leases.alignRenewal(deadline - getValidity() + delay, period) : deadline);
    }
}
