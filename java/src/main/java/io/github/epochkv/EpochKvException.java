package io.github.epochkv;

import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;

/** The failure of an operation, or the end of a lease. {@code join} and {@code get} of a future report it as their exception's cause. */
public final class EpochKvException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** The answer that has caused the failure, or null. */
    transient Response response;
    /** The result of the RESOLVE for an unknown write, or null. It completes on the event loop. */
    transient CompletableFuture<Call> resolution;
    private final ErrorCode code;

    EpochKvException(ErrorCode code, String message) {
        this(code, message, null);
    }

    /** The stack of the event loop would say nothing about the caller, so none is recorded. */
    EpochKvException(ErrorCode code, String message, Throwable cause) {
        this(code, message, cause, false);
    }

    private EpochKvException(ErrorCode code, String message, Throwable cause, boolean hasStackTrace) {
        super(message, cause, hasStackTrace, hasStackTrace);
        this.code = code;
    }

    /** Returns the first {@code EpochKvException} among {@code failure} and its causes. */
    public static Optional<EpochKvException> findIn(Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof EpochKvException found) {
                return Optional.of(found);
            }
        }
        return Optional.empty();
    }

    /** Returns the reason. */
    public ErrorCode getCode() {
        return code;
    }

    /** Returns the version, token and holder of the key that has caused {@code CONDITION_FAILED} or {@code LEASE_HELD}. */
    public Optional<Entry> getCurrentEntry() {
        boolean isConflict = response != null && (response.status == Status.CONDITION_FAILED || response.status == Status.LEASE_HELD);
        return isConflict ? Optional.of(response.entry) : Optional.empty();
    }

    /** Returns the index of the first false condition. A false token condition gives {@code LEASE_LOST}. */
    public OptionalInt getFailedCondition() {
        boolean isFalse = response != null && response.status == Status.CONDITION_FAILED;
        return isFalse ? OptionalInt.of(response.failedCondition) : OptionalInt.empty();
    }

    static EpochKvException createFromResponse(Request request, Response response) {
        ErrorCode code = response.failedTokenConditions.isEmpty() ? response.status.errorCode : ErrorCode.LEASE_LOST;
        String holder = response.entry.holder.isEmpty() ? "" : ", holder \"" + response.entry.holder + "\"";
        EpochKvException error = new EpochKvException(code, request + ": " + response.describeStatus() + holder);
        error.response = response;
        return error;
    }

    /** Returns the failure of a write that may apply, with this one as its cause. */
    EpochKvException toUnknown() {
        return code == ErrorCode.UNKNOWN ? this : new EpochKvException(ErrorCode.UNKNOWN, "unknown outcome: " + getMessage(), this);
    }

    /** Returns an equal exception for the calling thread to throw. */
    EpochKvException copyWithStackTrace() {
        return new EpochKvException(code, getMessage(), getCause(), true);
    }

    boolean isLeaseGone() {
        return response != null && (code == ErrorCode.LEASE_LOST || code == ErrorCode.NOT_FOUND);
    }
}
