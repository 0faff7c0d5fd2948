package io.github.epochkv;

import java.util.List;
import java.util.function.Consumer;

/** Obtains a lease, with one call at a time. After a failure it gives back what it has got, or may have got. */
final class Acquisition {
    /** It also bounds the time to notice a silent owner. */
    private static final long LONG_POLL_MILLIS = 2000;
    private static final long WITHDRAWAL_TIMEOUT = 500 * Clock.MILLISECOND;
    /** An acquisition fails once that many of its writes, and that much time in all, have each used half of the TTL. */
    private static final int MAX_SLOW_WRITE_COUNT = 4;
    private static final long MAX_SLOW_WRITE_TIME = 15 * Clock.SECOND;

    private final Client client;
    private final Engine engine;
    private final EventLoop loop;
    private final Kind kind;
    private final String key;
    private final Consumer<Lease> successHandler;
    private final Consumer<EpochKvException> failureHandler;
    /** It runs at the caller's deadline, and after a failure at the end of the wait for the withdrawal. */
    private final EventLoop.Timer timer;
    private LeaseOptions options;
    private Call call;
    private long clusterId;
    /** The position in the queue, and the grant that awaits its renewal. Each can be 0. */
    private long ticket;
    private long token;
    private long refreshAt;
    private int slowWriteCount;
    private long slowWriteTime;
    /** It is true once the lease may have been granted, which others can have seen. Any failure is then unknown. */
    private boolean mayHaveHeld;
    private EpochKvException failure;
    private boolean isDone;
    /** It is null until a withdrawal begins. */
    private Barriers.Barrier barrier;
    /** A resumption sends no renewal while a release of its token is unfinished, and repeats one that a release has overlapped. */
    private boolean isWaitingForRelease;
    private boolean hasConcurrentRelease;

    enum Kind {
        TRY_LOCK(Operation.LEASE_ACQUIRE), SESSION(Operation.LEASE_ACQUIRE), LOCK(Operation.LOCK_ENQUEUE),
        CLAIM(Operation.LEASE_CLAIM), RESUME(Operation.LEASE_RENEW);

        private final Operation operation;

        Kind(Operation operation) {
            this.operation = operation;
        }
    }

    Acquisition(Client client, Kind kind, String key, LeaseOptions options, Consumer<Lease> onSuccess, Consumer<EpochKvException> onFailure) {
        this.client = client;
        this.kind = kind;
        this.key = key;
        this.options = options;
        engine = client.engine;
        loop = engine.loop;
        successHandler = onSuccess;
        failureHandler = onFailure;
        clusterId = options.session == null ? 0 : options.session.lease.clusterId;
        timer = loop.createTimer(this::handleTimer);
    }

    /** existingToken is that of the lease to resume, or 0. timeout is 0 without a limit. */
    void start(long existingToken, long timeout) {
        token = existingToken;
        timer.set(timeout == 0 ? Clock.NEVER : loop.now + timeout);
        if (kind == Kind.RESUME) {
            engine.leases.orphans.beginResumption(key, this);
            confirmGrant();
        } else {
            requestLease();
        }
    }

    void cancel(EpochKvException cause) {
        if (failure == null && !isDone) {
            failure = cause;
            if (isWaitingForRelease) {
                isWaitingForRelease = false;
                reportFailure();
            } else {
                engine.cancel(call, cause);
            }
        }
    }

    long getToken() {
        return token;
    }

    /** releasedToken is 0 for a LOCK_CANCEL. */
    void observeReleaseStart(long releasedToken) {
        hasConcurrentRelease |= releasedToken == 0 || releasedToken == token;
    }

    void observeReleaseEnd() {
        if (isWaitingForRelease) {
            confirmGrant();
        }
    }

    private void handleTimer() {
        if (failure == null) {
            cancel(new EpochKvException(ErrorCode.UNAVAILABLE, "not granted in time"));
        } else {
            mayHaveHeld = true;
            reportFailure();
        }
    }

    private EpochKvException findSessionEnd() {
        return options.session == null ? null : options.session.lease.findEndCause();
    }

    private void send(Request request, Consumer<Call> handler) {
        failure = findSessionEnd();
        if (failure != null) {
            withdraw(failure);
            return;
        }
        request.clusterId = clusterId;
        call = new Call(request, Clock.NEVER, ended -> {
            clusterId = request.clusterId;
            if (ended.error == null && request.operation == kind.operation && kind != Kind.RESUME) {
                ticket = ended.response.ticket;
                token = ended.response.entry.token;
            }
            if (failure == null && ended.error == null) {
                handler.accept(ended);
            } else if (failure == null) {
                handleFailure(ended);
            } else {
                withdraw(ended.error == null ? failure : ended.error);
            }
        });
        engine.start(call);
    }

    private void requestLease() {
        ticket = 0;
        token = 0;
        Request request = new Request(kind.operation, key).setValue(kind == Kind.CLAIM ? Entry.NO_BYTES : options.value);
        options.encodeHolderAndTtl(request.setSession(options.session).arguments, Request.HOLDER, Request.TTL_MS);
        request.arguments.putNumber(Request.PERMIT_COUNT, options.permitCount).putFlag(Request.IS_SESSION, kind == Kind.SESSION);
        send(request, ended -> {
            if (token == 0) {
                handleRefresh(ended);
            } else {
                handleConfirmation(ended);
            }
        });
    }

    private Request createTicketRequest(Operation operation) {
        Request request = new Request(operation, key);
        request.arguments.putNumber(Request.TICKET, ticket);
        return request;
    }

    private void handleRefresh(Call ended) {
        refreshAt = ended.firstAttemptAt + Clock.addJitter(options.ttl / Lease.RENEWALS_PER_TTL);
        waitForGrant();
    }

    private void waitForGrant() {
        Request request = createTicketRequest(Operation.LOCK_WAIT);
        request.waitMillis = Math.min(Math.max(refreshAt - loop.now, 0) / Clock.MILLISECOND, LONG_POLL_MILLIS);
        send(request, ended -> {
            token = ended.response.entry.token;
            if (token != 0) {
                confirmGrant();
            } else if (request.waitMillis < LONG_POLL_MILLIS || loop.now >= refreshAt) {
                send(createTicketRequest(Operation.LOCK_REFRESH), this::handleRefresh);
            } else {
                waitForGrant();
            }
        });
    }

    /** Waits for a change of the lease that has rejected a claim, and then claims again. */
    private void waitForTransfer(Response rejection) {
        Request request = new Request(Operation.WATCH, key);
        request.arguments.putFlag(Request.SKIP_RENEWALS, true).putFlag(Request.KEYS_ONLY, true);
        request.afterVersion = rejection.entry.version == 0 ? rejection.commitVersion : rejection.entry.version;
        request.waitMillis = LONG_POLL_MILLIS;
        send(request, ended -> requestLease());
    }

    /** Renews a grant, whose TTL started at a time that this client does not know. */
    private void confirmGrant() {
        hasConcurrentRelease = false;
        isWaitingForRelease = kind == Kind.RESUME && engine.leases.orphans.isReleasing(key, token);
        if (isWaitingForRelease) {
            return;
        }
        Request request = new Request(Operation.LEASE_RENEW, key);
        request.token = token;
        send(request, this::handleConfirmation);
    }

    private void handleConfirmation(Call ended) {
        Entry current = ended.response.entry;
        if (ended.response.isReplayOfEndedLease()) {
            restart(new EpochKvException(ErrorCode.LEASE_LOST, "the lease \"" + key + "\" with token " + token + " has ended"));
            return;
        }
        options = kind == Kind.RESUME ? options.adopt(current) : options;
        long sessionToken = options.session == null ? 0 : options.session.getToken();
        String sessionKey = options.session == null ? "" : options.session.getKey();
        if (kind == Kind.RESUME && (current.sessionToken != sessionToken || !current.sessionKey.equals(sessionKey))) {
            withdraw(new EpochKvException(ErrorCode.INVALID, "the lease \"" + key + "\" has the session \"" + current.sessionKey
                    + "\" with token " + current.sessionToken + ", expected \"" + sessionKey + "\" with token " + sessionToken));
        } else if (findSessionEnd() != null) {
            withdraw(findSessionEnd());
        } else if (hasConcurrentRelease) {
            confirmGrant();
        } else if (options.session == null && loop.now - ended.firstAttemptAt > options.ttl / 2) {
            handleSlowConfirmation(loop.now - ended.firstAttemptAt);
        } else {
            markDone(true);
            timer.set(Clock.NEVER);
            successHandler.accept(new Lease(client, key, token, options, ended, kind == Kind.RESUME));
        }
    }

    /** Follows a success after latency, which has left too little of the TTL to be useful. */
    private void handleSlowConfirmation(long latency) {
        slowWriteCount++;
        slowWriteTime += latency;
        if (slowWriteCount < MAX_SLOW_WRITE_COUNT || slowWriteTime < MAX_SLOW_WRITE_TIME) {
            confirmGrant();
        } else {
            withdraw(new EpochKvException(ErrorCode.UNAVAILABLE, "the TTL of " + options.ttl / Clock.MILLISECOND
                    + " ms is too short for this cluster: " + slowWriteCount + " writes have each taken over half of it"));
        }
    }

    private void handleFailure(Call ended) {
        ErrorCode code = ended.error.getCode();
        if (ended.hasExpiredOutcome && token != 0) {
            confirmGrant();
        } else if (ended.hasExpiredOutcome && ticket != 0) {
            waitForGrant();
        } else if (ended.hasExpiredOutcome || ended.error.isLeaseGone() && (token | ticket) != 0) {
            restart(ended.error);
        } else if (kind == Kind.CLAIM && code == ErrorCode.LEASE_HELD) {
            waitForTransfer(ended.response);
        } else if (code == ErrorCode.HISTORY_LOST) {
            requestLease();
        } else {
            withdraw(ended.error);
        }
    }

    /** Follows the end of a ticket or a lease that the caller has not been given. */
    private void restart(EpochKvException cause) {
        if (kind == Kind.RESUME) {
            withdraw(cause);
        } else {
            mayHaveHeld = true;
            requestLease();
        }
    }

    /** Later calls on the key wait for the withdrawal, even if the caller does not. */
    private void withdraw(EpochKvException error) {
        boolean isUnknown = error.resolution != null;
        failure = isUnknown ? (EpochKvException) error.getCause() : error;
        if (kind == Kind.RESUME || !isUnknown && (token | ticket) == 0) {
            reportFailure();
            return;
        }
        barrier = engine.barriers.add(List.of(key));
        timer.set(loop.now + WITHDRAWAL_TIMEOUT);
        if ((token | ticket) != 0) {
            giveBack();
            return;
        }
        error.resolution.thenAccept(resolution -> {
            if (resolution.error == null) {
                ticket = resolution.response.ticket;
                token = resolution.response.entry.token;
                giveBack();
            } else {
                endWithdrawal(!resolution.hasOutcome());
            }
        });
    }

    private void giveBack() {
        engine.leases.giveBack(key, clusterId, token, ticket, options, hasRemovedWaiter -> endWithdrawal(!hasRemovedWaiter));
    }

    private void endWithdrawal(boolean mayHaveBeenGranted) {
        engine.removeBarrier(barrier);
        mayHaveHeld |= mayHaveBeenGranted;
        reportFailure();
    }

    private void reportFailure() {
        timer.set(Clock.NEVER);
        if (!isDone) {
            markDone(false);
            failureHandler.accept(mayHaveHeld ? failure.toUnknown() : failure);
        }
    }

    private void markDone(boolean hasHandle) {
        isDone = true;
        if (kind == Kind.RESUME) {
            engine.leases.orphans.endResumption(key, this, hasHandle);
        }
    }
}
