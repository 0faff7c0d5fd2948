package io.github.epochkv;

import java.util.List;
import java.util.function.Consumer;

/** One operation, through all its attempts. Only the event loop uses it. */
final class Call {
    final Request request;
    final long deadline;
    final Consumer<Call> handler;
    State state = State.WAITING;
    long startedAt;
    boolean skipsBarriers;
    /** The sequence number of the last barrier before the call's start. */
    long barrierSequence;
    /** The leases that a success frees. */
    List<Orphans.LeaseId> releasedLeases = List.of();

    /** The result: a successful response, or an error. */
    Response response;
    EpochKvException error;
    /** A lease's TTL has started no earlier than this. */
    long firstAttemptAt;

    /** It is true once an attempt may have applied, or may still apply, unless the request is a plain renewal. */
    boolean isInDoubt;
    boolean hasExpiredOutcome;
    int attemptCount;
    int failureCount;
    /** The last reason for which the call has been delayed, or null. */
    String lastError;
    Route route;
    Link link;
    /** The time at which the response to the current attempt is due. */
    long dueAt;
    /** The time at which a slow link would have sent the current attempt, or at which the answer to a ping has shown its arrival. */
    long uploadEndsAt;
    /** It is true for a large attempt until that answer. */
    boolean isUploading;
    /** The call IDs of the earlier attempts that have no answer. */
    List<Long> supersededIds = List.of();
    /** The end of the backoff after a rejection. */
    long retryAt;
    boolean hasPaidRetry;

    /** The Throttle that holds the call back, or null. The remaining fields belong to that class too. */
    Throttle holder;
    Throttle.Window window;
    long attemptNumber;
    boolean hasCredit;

    enum State {
        /** The call lacks a route, a link, a seen version, or the resolution of an earlier write. */
        WAITING,
        HELD,
        IN_FLIGHT,
        BACKING_OFF,
        ENDED
    }

    Call(Request request, long deadline, Consumer<Call> handler) {
        this.request = request;
        this.deadline = deadline;
        this.handler = handler;
    }

    /** Reports whether the route has changed since the last attempt. */
    boolean isOutdated() {
        return route.isReplaced || route.epoch != request.epoch;
    }

    /** Reports whether the owner has decided the call, so that no attempt is left in doubt. */
    boolean hasOutcome() {
        return error == null || error.response != null && error.response.status.isOutcome();
    }
}
