package io.github.epochkv;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Sends calls to their owners, and retries them by "Retries" in docs/internals/protocol.md. Only the event loop uses it. */
final class Engine implements Pool.Listener {
    private static final long SCAN_INTERVAL = 20 * Clock.MILLISECOND;
    private static final long ISOLATED_SCAN_INTERVAL = 250 * Clock.MILLISECOND;
    /** A scan of all calls is followed by a pause of this many times its duration, so that a backlog leaves time for responses. */
    private static final long SCAN_PAUSE_FACTOR = 8;
    /** It bounds that pause after a scan that a garbage collection has interrupted. */
    private static final long MAX_SCAN_PAUSE_PER_CALL = 10_000;
    private static final long MIN_BACKOFF = 4 * Clock.MILLISECOND;
    private static final long MAX_BACKOFF = 512 * Clock.MILLISECOND;
    private static final long MAX_SEEN_VERSION_AGE = 7 * Clock.SECOND;
    /** It lets the version of a probe that has taken all of its timeout still start a write. */
    private static final long PROBE_AGE_CREDIT = 2 * Clock.SECOND;
    /** A later attempt of a plain renewal takes a new request ID, so that its success gives the lease a whole TTL. */
    private static final long RENEWAL_RESTART_DELAY = Clock.SECOND;
    /** A renewal or a packet is resent after a third of its remaining time, and at least this, whatever its node reports. */
    private static final long MIN_RESEND_DELAY = 3 * Clock.SECOND;
    private static final long PROBE_TIMEOUT = 8 * Clock.SECOND;
    /** A large attempt gets this long after its upload before it can count as lost, because a repetition is expensive. */
    private static final long LARGE_WRITE_TIME = Clock.SECOND;
    private static final long STALL_DELAY = 1250 * Clock.MILLISECOND;
    /** A partition whose ancestor still serves after this long was lost with a split. */
    private static final long MAX_SPLIT_DELAY = 10 * Clock.SECOND;

    final EventLoop loop;
    final Completions completions;
    final LeaseTable leases;
    final Barriers barriers = new Barriers();
    final Pool pool;

    private final Router router;
    private final Set<Call> calls = new LinkedHashSet<>();
    private final Map<Long, Call> attempts = new HashMap<>();
    private final Map<Long, SupersededAttempt> supersededAttempts = new HashMap<>();
    private final EventLoop.Timer scanTimer;
    private final Consumer<Call> heldCallSender = call -> dispatch(call, true);
    private final Consumer<Call> retrySender = call -> dispatch(call, false);
    private final long clientId = new SecureRandom().nextLong() | 1;
    private long lastSequence;
    private long scanPauseEnd;
    private EpochKvException closeError;

    /** An unanswered attempt that another has replaced. Its success still ends the call. */
    private record SupersededAttempt(Call call, Link link, Route route, long firstAttemptAt) {
    }

    Engine(Clock clock, List<String> endpoints, long clusterId, Credentials credentials, boolean usesDatagrams) {
        loop = new EventLoop(clock);
        completions = new Completions(loop);
        leases = new LeaseTable(this);
        pool = new Pool(loop, this, endpoints, clusterId, credentials, usesDatagrams);
        router = new Router(pool);
        scanTimer = loop.createTimer(this::scanCalls);
    }

    /** Any thread may call it, and gets a recent number. */
    long countPendingCalls() {
        return calls.size() + loop.countQueuedTasks();
    }

    /** Begins call. Its handler runs once, possibly before this returns. */
    void start(Call call) {
        call.startedAt = loop.now;
        call.dueAt = loop.now;
        call.barrierSequence = barriers.getLastSequence();
        call.isInDoubt = call.request.operation == Operation.RESOLVE; // Only an outcome says anything about the write.
        calls.add(call);
        scheduleScan(loop.now + SCAN_INTERVAL);
        if (call.request.arguments.getSize() > Request.MAX_ARGUMENT_BYTES) {
            fail(call, ErrorCode.TOO_LARGE, call.request.arguments.getSize() + " bytes exceed the limit of a frame");
        } else {
            call.releasedLeases = leases.observeStart(call.request);
            dispatch(call, false);
        }
    }

    /** Ends call, which can be null or have ended, with cause. If it is a write that may apply, that is resolved. */
    void cancel(Call call, EpochKvException cause) {
        if (call == null || call.state == Call.State.ENDED) {
            return;
        }
        leaveState(call);
        String detail = call.lastError == null ? "" : "; last error: " + call.lastError;
        EpochKvException error = new EpochKvException(cause.getCode(), call.request + ": " + cause.getMessage() + detail, cause.getCause());
        if (call.request.isWrite && call.isInDoubt) {
            error = error.toUnknown();
            error.resolution = call.request.operation == Operation.RESOLVE ? null : resolve(call.request);
        }
        finish(call, null, error);
    }

    /** Ends all calls and handles, and stops the event loop. */
    void close(EpochKvException cause) {
        if (closeError == null) {
            closeError = cause;
            loop.stop();
            abandonCluster(cause);
            completions.startDrainingWorker();
            pool.closeLinks();
        }
    }

    void removeBarrier(Barriers.Barrier barrier) {
        barriers.remove(barrier);
        wakeCalls();
    }

    @Override
    public void wakeCalls() {
        scheduleScan(loop.now);
    }

    /** The packets of earlier attempts are lost. TCP repeats its own. */
    @Override
    public void handleIsolationEnd() {
        for (Call call : calls) {
            if (call.state == Call.State.IN_FLIGHT && call.link instanceof DatagramLink && loop.now - call.dueAt >= Link.OVERDUE_DELAY) {
                leaveState(call);
            }
            if (call.route != null && (call.state == Call.State.WAITING || call.state == Call.State.IN_FLIGHT && !call.link.isUsable())) {
                pool.isolation.addCall(call.route.getOwner(), call.deadline);
            }
        }
    }

    @Override
    public void handleSuccession(EpochKvException cause) {
        router.forgetRoutes();
        abandonCluster(cause);
    }

    @Override
    public void handleLinkEnd(Link link) {
        for (Call call : List.copyOf(attempts.values())) {
            if (call.link == link) {
                leaveState(call);
            }
        }
        wakeCalls();
    }

    @Override
    public void handleResponse(Link link, Response response) {
        Call call = attempts.get(response.callId);
        boolean isAnswer = call != null && call.link == link;
        if (response.needsConnection) {
            link.peer.recordLargeResponse();
        }
        router.handleResponse(link, response, !isAnswer);
        if (!isAnswer) {
            handleSupersededAnswer(link, response);
            return;
        }
        endAttempt(call, response.status == Status.IN_DOUBT || response.needsConnection);
        if (call.request.waitMillis == 0) {
            link.recordLatency(loop.now - call.dueAt);
        }
        Throttle throttle = call.route.getOwner().throttle;
        if (response.status.isOutcome()) {
            throttle.recordResponse(call, response);
            handleOutcome(call, response, call.dueAt - call.request.waitMillis * Clock.MILLISECOND);
        } else if (response.needsConnection) {
            call.request.needsConnection = true;
            dispatch(call, false);
        } else {
            call.lastError = link.peer.address + ": " + response.describeStatus();
            handleRejection(call, response);
        }
        throttle.releaseCalls(heldCallSender);
    }

    /** A failure covers only its own attempt, so it is ignored. */
    private void handleSupersededAnswer(Link link, Response response) {
        SupersededAttempt attempt = supersededAttempts.get(response.callId);
        if (attempt != null && attempt.link == link && response.status == Status.OK) {
            Call call = attempt.call;
            leaveState(call);
            call.route = attempt.route;
            call.hasPaidRetry = false; // The retry was needless, so it is not refunded.
            call.firstAttemptAt = attempt.firstAttemptAt;
            handleOutcome(call, response, call.startedAt);
        }
    }

    private void abandonCluster(EpochKvException cause) {
        leases.endAll(cause);
        List.copyOf(calls).forEach(call -> cancel(call, cause));
    }

    /** Sends the next attempt of call, or lets it wait for what it lacks. With isAdmitted, the Throttle has released it. */
    private void dispatch(Call call, boolean isAdmitted) {
        Request request = call.request;
        leaveState(call);
        request.isBackground = pool.isolation.isStale(call);
        if (closeError != null) {
            cancel(call, closeError);
        } else if (loop.now >= call.deadline) {
            failByTimeout(call);
        } else if (request.clusterId != 0 && request.clusterId != pool.clusterId && pool.hasReachedCluster) {
            fail(call, ErrorCode.WRONG_CLUSTER, String.format("the client uses cluster %016x, expected %016x", pool.clusterId, request.clusterId));
        } else if (call.attemptCount == 0 && !call.skipsBarriers && barriers.isBlocked(request, call.barrierSequence)) {
            call.lastError = "an earlier write to the key is still unresolved";
        } else if (findRoute(call) && !pool.isolation.isWaiting(call) && findLink(call)) {
            if (needsProbe(call)) {
                fetchSeenVersion(call.route);
            } else if (!isAdmitted && call.route.getOwner().throttle.hold(call)) {
                call.state = Call.State.HELD;
                call.lastError = "the owner is overloaded";
            } else {
                sendAttempt(call);
            }
        }
    }

    /** Sets call.route, and returns true, unless the call must wait or has ended. */
    private boolean findRoute(Call call) {
        RouteTable table = router.table;
        long partition = call.request.addressedPartition;
        long hash = call.request.routingHash;
        call.route = null;
        if (table != null && partition == 0) {
            call.route = table.findByHash(hash);
        } else if (table != null && (partition == Scope.ALL_PARTITIONS || table.isSplit(partition))) {
            Response split = new Response();
            split.children = partition == Scope.ALL_PARTITIONS ? table.listRoots() : List.of(2 * partition, 2 * partition + 1);
            finish(call, split, null);
            return false;
        } else if (table != null) {
            Route covering = table.findCovering(partition);
            if (covering != null && covering.partition == partition) {
                call.route = covering;
            } else if (!table.isValid(partition) || covering != null && loop.now - call.startedAt > MAX_SPLIT_DELAY) {
                fail(call, ErrorCode.HISTORY_LOST, "the cluster has no partition " + partition);
                return false;
            } else {
                hash = table.computeFirstHash(partition);
            }
        }
        if (call.route == null) {
            router.reportMissing(hash);
            call.lastError = router.lookupError;
            checkPeers(call, pool.endpoints);
        }
        return call.route != null;
    }

    /** Sets call.link, and returns true, unless the call must wait or has ended. */
    private boolean findLink(Call call) {
        Peer owner = call.route.getOwner();
        call.link = owner.selectLink(call);
        if (owner.relay != null && owner.relay.findUsableLink() == null) {
            owner.relay = null;
        } else if (call.link == null && owner.relay != null) {
            call.link = owner.relay.selectLink(call);
        }
        if (call.link == null && mayProbeSession(call)) {
            call.link = owner.datagrams;
        }
        if (call.link == null) {
            if (owner.lastError != null || loop.now - call.startedAt > Link.OVERDUE_DELAY) {
                router.reportStalled(call.route);
            }
            checkPeers(call, call.route.members);
        }
        return call.link != null;
    }

    /** A renewal that is due takes the place of a ping of its suspected owner, which can wait long for the budget. */
    private boolean mayProbeSession(Call call) {
        DatagramLink session = call.route.getOwner().datagrams;
        return call.request.hasPriority && session.isSuspected() && !pool.isolation.isActive() && isResendDue(call) && session.canCarry(call.request);
    }

    /** Notes why call waits for candidates. It ends the call if they reject the client, unless that leaves it unresolved. */
    private void checkPeers(Call call, List<Peer> candidates) {
        EpochKvException denial = Pool.findDenial(candidates, call.startedAt);
        if (denial != null && !(call.request.isWrite && call.isInDoubt)) {
            call.lastError = null;
            cancel(call, denial);
        } else {
            candidates.stream().filter(peer -> peer.lastError != null).findFirst()
                    .ifPresent(peer -> call.lastError = peer.lastError.getMessage());
        }
    }

    /** A plain renewal starts again if its seen version is too old. */
    private boolean needsProbe(Call call) {
        return call.request.isWrite && !call.request.isPlainRenewal && !call.isInDoubt
                && loop.now - call.route.seenAt >= MAX_SEEN_VERSION_AGE;
    }

    private void fetchSeenVersion(Route route) {
        if (route.isProbing) {
            return;
        }
        route.isProbing = true;
        Request request = new Request(Operation.PROBE, "");
        request.addressedPartition = route.partition;
        start(new Call(request, loop.now + PROBE_TIMEOUT, probe -> {
            route.isProbing = false;
            wakeCalls();
            if (probe.error != null && probe.error.response != null) {
                calls.stream().filter(call -> call.route == route && needsProbe(call) && call.state == Call.State.WAITING).toList()
                        .forEach(call -> cancel(call, probe.error));
            }
        }));
    }

    private void sendAttempt(Call call) {
        Request request = call.request;
        Route route = call.route;
        boolean isFirst = call.attemptCount == 0 || request.isPlainRenewal && loop.now - call.firstAttemptAt >= RENEWAL_RESTART_DELAY;
        // All attempts with one request ID have one seen version, and a write in doubt keeps both.
        if (request.isWrite && !call.isInDoubt && (isFirst || !request.isPlainRenewal && request.seenVersion != route.seenVersion)) {
            request.clientId = clientId;
            request.sequence = ++lastSequence;
            request.seenVersion = route.seenVersion;
        }
        if (isFirst) {
            call.firstAttemptAt = loop.now;
        }
        call.attemptCount++;
        request.isRetry = !isFirst || call.isInDoubt;
        request.partition = route.partition;
        request.epoch = route.epoch;
        request.allowsForwarding = call.link.peer != route.getOwner();
        request.timeoutMillis = call.deadline == Clock.NEVER ? 0 : Clock.convertToMillis(call.deadline - loop.now) + 1;
        request.queuedMillis = request.hasPriority ? Clock.convertToMillis(loop.now - call.startedAt) : 0;
        call.link.send(request);
        call.state = Call.State.IN_FLIGHT;
        call.dueAt = loop.now + request.waitMillis * Clock.MILLISECOND;
        call.uploadEndsAt = call.link.recordUpload(request.arguments.getSize());
        call.isUploading = call.uploadEndsAt != 0;
        call.lastError = null;
        attempts.put(request.callId, call);
        call.link.attemptCount += request.waitMillis == 0 ? 1 : 0;
        route.getOwner().throttle.recordAttempt(call);
    }

    /** The age of the response's version counts from sentAt, because the response can have waited for a paused client. */
    private void handleOutcome(Call call, Response response, long sentAt) {
        Request request = call.request;
        Route route = call.route;
        route.isRedirecting = false;
        if (request.operation != Operation.WATCH) {
            route.seenVersion = Math.max(route.seenVersion, response.commitVersion);
            long credit = request.operation == Operation.PROBE ? PROBE_AGE_CREDIT : 0;
            route.seenAt = Math.max(route.seenAt, Math.min(sentAt + credit, loop.now));
        }
        pool.isolation.recordOutcome(route.getOwner());
        pool.budget.recordOutcome(call, calls.size());
        if (call.hasPaidRetry) {
            wakeCalls();
        }
        response.entry.key = request.findDescribedKey(response);
        leases.observeOutcome(request, response);
        finish(call, response, response.status == Status.OK ? null : EpochKvException.createFromResponse(request, response));
    }

    /** Handles a response that covers only the current attempt. */
    private void handleRejection(Call call, Response response) {
        switch (response.status) {
            case REDIRECT, IN_DOUBT -> handleRedirect(call, response);
            case OVERLOADED -> {
                call.route.getOwner().throttle.recordResponse(call, response);
                backOff(call, response.getPause());
            }
            case OUTCOME_EXPIRED -> {
                if (call.isInDoubt) {
                    call.hasExpiredOutcome = true;
                    fail(call, ErrorCode.UNAVAILABLE, "the owner no longer has the outcome");
                } else {
                    call.route.seenVersion = response.commitVersion;
                    call.route.seenAt = call.dueAt;
                    call.attemptCount = 0;
                    if (call.failureCount++ == 0) {
                        dispatch(call, false); // The attempt has served as a probe.
                    } else {
                        backOff(call, 0);
                    }
                }
            }
            default -> {
                if (call.request.isWrite && call.isInDoubt) {
                    fail(call, response.status.errorCode, "a retry was rejected");
                } else {
                    finish(call, response, EpochKvException.createFromResponse(call.request, response));
                }
            }
        }
    }

    private void handleRedirect(Call call, Response response) {
        if (call.request.operation == Operation.WATCH) {
            call.request.afterVersion = Math.max(call.request.afterVersion, response.commitVersion);
        }
        if (call.isOutdated()) {
            dispatch(call, false);
            return;
        }
        Route route = call.route;
        route.isRedirecting = true;
        router.reportStalled(route);
        backOff(call, 0);
        if (call.request.allowsForwarding) {
            route.getOwner().relay = null;
        } else if (!route.ownerName.isEmpty() && !route.ownerName.equals(call.link.memberName)) {
            call.link.fail(ErrorCode.UNAVAILABLE, "the address leads to \"" + call.link.memberName + "\", expected \"" + route.ownerName + "\"");
        }
    }

    private void backOff(Call call, long minDelay) {
        call.state = Call.State.BACKING_OFF;
        call.retryAt = loop.now + Math.max(Clock.computeBackoff(MIN_BACKOFF, MAX_BACKOFF, call.failureCount++), minDelay);
        scheduleScan(call.retryAt);
    }

    /** Holds back the calls on the keys of write until it has applied or never can. An expired outcome also means that. */
    private CompletableFuture<Call> resolve(Request write) {
        CompletableFuture<Call> result = new CompletableFuture<>();
        Barriers.Barrier barrier = barriers.add(write.listKeys());
        start(new Call(write.createResolution(), Clock.NEVER, resolution -> {
            removeBarrier(barrier);
            result.complete(resolution);
        }));
        return result;
    }

    private void scheduleScan(long time) {
        scanTimer.setNoLaterThan(Math.max(time, scanPauseEnd));
    }

    private void scanCalls() {
        long startTime = loop.clock.getTime();
        scanPauseEnd = startTime + 1; // A change during this scan must not start another in the same turn.
        List<Call> scanned = List.copyOf(calls);
        long nextScanAt = loop.now + (pool.isolation.isActive() ? ISOLATED_SCAN_INTERVAL : SCAN_INTERVAL);
        for (Call call : scanned) {
            nextScanAt = Math.min(nextScanAt, call.deadline);
            if (call.state != Call.State.ENDED && loop.now >= call.deadline) {
                failByTimeout(call);
            } else if (canProceed(call)) {
                dispatch(call, false);
            } else if (call.state == Call.State.IN_FLIGHT && !pool.isolation.isWaiting(call)) {
                checkAttempt(call);
            } else if (call.state == Call.State.BACKING_OFF) {
                checkBackoff(call);
            }
        }
        pool.budget.releaseRetries(retrySender);
        List.copyOf(pool.listPeers()).forEach(peer -> peer.throttle.releaseCalls(heldCallSender));
        long endTime = loop.clock.getTime();
        scanPauseEnd = endTime + 1 + Math.min(SCAN_PAUSE_FACTOR * (endTime - startTime), MAX_SCAN_PAUSE_PER_CALL * scanned.size());
        if (!calls.isEmpty()) {
            scanTimer.set(Math.max(scanPauseEnd, scanTimer.isSet() ? 0 : nextScanAt));
        }
    }

    private boolean canProceed(Call call) {
        return switch (call.state) {
            case WAITING -> true;
            case HELD -> call.route.isReplaced || call.holder != call.route.getOwner().throttle || !call.link.isUsable()
                    || call.request.isBackground && !pool.isolation.isStale(call);
            case BACKING_OFF -> call.isOutdated();
            // A former owner that responds ends a watch by itself, with a cursor that the new one has in its history.
            case IN_FLIGHT -> call.isOutdated() && (call.request.operation != Operation.WATCH || !call.link.isUsable());
            case ENDED -> false;
        };
    }

    /** Reports whether call is resent now, whatever its node reports. A renewal then needs no budget. */
    private boolean isResendDue(Call call) {
        long remainingTime = Math.min(call.deadline - call.dueAt, Isolation.MAX_REMAINING_TIME);
        // A renewal that has waited long already needs a further attempt within the little time that it has left.
        boolean isLate = call.request.hasPriority && call.dueAt - call.startedAt >= MIN_RESEND_DELAY;
        long minDelay = isLate ? Math.min(MIN_RESEND_DELAY, Math.max(remainingTime / 2, Clock.SECOND)) : MIN_RESEND_DELAY;
        return loop.now - call.dueAt >= Math.max(minDelay, remainingTime / 3);
    }

    private void checkBackoff(Call call) {
        if (call.route.isRedirecting || loop.now - call.startedAt > STALL_DELAY + call.route.getOwner().getBusyDelay()) {
            router.reportStalled(call.route);
        }
        if (loop.now >= call.retryAt && call.request.hasPriority && isResendDue(call)) {
            dispatch(call, false);
        } else if (loop.now >= call.retryAt) {
            pool.budget.requestRetry(call);
        }
    }

    /** Pings the node of an overdue attempt, and resends the attempt once a later ping has shown that it is lost. */
    private void checkAttempt(Call call) {
        Link link = call.link;
        long delay = loop.now - call.dueAt;
        if (delay < Link.OVERDUE_DELAY && link.isUsable()) {
            return;
        }
        if (call.isUploading && link.confirmedAt > call.dueAt) {
            // The ping has waited behind the upload, so the node has only just received the attempt.
            call.isUploading = false;
            call.uploadEndsAt = loop.now;
        } else if (call.isUploading && link.isSuspected() && link instanceof TcpLink connection && hasOtherPath(call)) {
            connection.testPath();
        }
        long queueTimeout = call.window.getTimeout(call);
        if (delay > Math.max(queueTimeout, link.getTimeout())) {
            call.lastError = link.silenceMessage;
            call.window.returnCredit(call);
            link.ping();
        }
        if (!link.isUsable() || delay > Math.max(STALL_DELAY + link.peer.getBusyDelay(), 2 * link.getRequestDelay())
                || delay > Router.RELAY_DELAY && link.peer.isSilent()) {
            router.reportStalled(call.route);
        }
        long lossDelay = Math.max(Link.OVERDUE_DELAY << Math.min(call.attemptCount - 1, 2), Math.max(2 * link.getRequestDelay(), queueTimeout));
        long answerAt = call.uploadEndsAt == 0 ? call.dueAt : call.uploadEndsAt + LARGE_WRITE_TIME;
        if (link.isUsable() && call.request.hasPriority && isResendDue(call)) {
            link.ping(); // No reported delay may hide a failure from a renewal.
            router.reportStalled(call.route);
            pool.budget.congestedUntil = loop.now + Peer.BUSY_DURATION;
            dispatch(call, false);
        } else if (!link.isUsable() && (mayProbeSession(call) || loop.now >= call.uploadEndsAt && hasOtherPath(call))) {
            dispatch(call, false);
        } else if (link.isUsable() && (link.confirmedAt >= answerAt + lossDelay || link instanceof DatagramLink && isResendDue(call))) {
            pool.budget.requestRetry(call);
        }
    }

    /** Reports whether the attempt of call, whose link is suspected, could be repeated on another. */
    private static boolean hasOtherPath(Call call) {
        Peer owner = call.route.getOwner();
        return owner.selectLink(call) != null || owner.relay != null && owner.relay != call.link.peer;
    }

    private void failByTimeout(Call call) {
        fail(call, ErrorCode.UNAVAILABLE, "the timeout has passed");
    }

    private void fail(Call call, ErrorCode code, String message) {
        cancel(call, new EpochKvException(code, message));
    }

    private void finish(Call call, Response response, EpochKvException error) {
        if (call.state == Call.State.ENDED) {
            return; // The response has ended a lease, which has cancelled its renewal.
        }
        call.state = Call.State.ENDED;
        call.response = response;
        call.error = error;
        calls.remove(call);
        call.supersededIds.forEach(supersededAttempts::remove);
        for (Orphans.LeaseId id : call.releasedLeases) {
            leases.orphans.endRelease(id, error == null || error.isLeaseGone() && call.request.steps.isEmpty());
        }
        call.handler.accept(call);
    }

    /** Makes call wait. An unanswered attempt leaves it in doubt. */
    private void leaveState(Call call) {
        if (call.state == Call.State.IN_FLIGHT) {
            endAttempt(call, true);
            recordSupersededAttempt(call);
        }
        call.state = Call.State.WAITING;
        call.holder = null;
    }

    /** A long poll is left out, because its cursor can advance. */
    private void recordSupersededAttempt(Call call) {
        if (call.request.waitMillis == 0 && call.request.operation != Operation.WATCH) {
            call.supersededIds = call.supersededIds.isEmpty() ? new ArrayList<>() : call.supersededIds;
            call.supersededIds.add(call.request.callId);
            supersededAttempts.put(call.request.callId, new SupersededAttempt(call, call.link, call.route, call.firstAttemptAt));
        }
    }

    private void endAttempt(Call call, boolean mayApply) {
        attempts.remove(call.request.callId);
        call.link.attemptCount -= call.request.waitMillis == 0 ? 1 : 0;
        call.window.returnCredit(call);
        call.isInDoubt |= mayApply && !call.request.isPlainRenewal;
        call.state = Call.State.WAITING;
    }
}
