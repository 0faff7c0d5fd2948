package io.github.epochkv;

/** The values of Status in api/protocol.proto, in the order of their numbers. */
enum Status {
    OK(null), NOT_FOUND(ErrorCode.NOT_FOUND), CONDITION_FAILED(ErrorCode.CONDITION_FAILED), LEASE_HELD(ErrorCode.LEASE_HELD),
    LEASE_LOST(ErrorCode.LEASE_LOST), NEVER_APPLIED(ErrorCode.NEVER_APPLIED), OUTCOME_EXPIRED(ErrorCode.UNAVAILABLE),
    REDIRECT(ErrorCode.UNAVAILABLE), IN_DOUBT(ErrorCode.UNAVAILABLE), OVERLOADED(ErrorCode.UNAVAILABLE), INVALID(ErrorCode.INVALID),
    TOO_LARGE(ErrorCode.TOO_LARGE), QUOTA_EXCEEDED(ErrorCode.QUOTA_EXCEEDED), PERMISSION_DENIED(ErrorCode.PERMISSION_DENIED),
    HISTORY_LOST(ErrorCode.HISTORY_LOST), WRONG_CLUSTER(ErrorCode.UNAVAILABLE), WRONG_SERVER(ErrorCode.UNAVAILABLE);

    private static final Status[] BY_NUMBER = values();

    final ErrorCode errorCode;

    Status(ErrorCode errorCode) {
        this.errorCode = errorCode;
    }

    /** A status of a later release says nothing about the attempt, so it counts as IN_DOUBT. */
    static Status findByNumber(long number) {
        return number >= 0 && number < BY_NUMBER.length ? BY_NUMBER[(int) number] : IN_DOUBT;
    }

    /** Reports whether the status holds for all attempts of a call. */
    boolean isOutcome() {
        return switch (this) {
            case OK, NOT_FOUND, CONDITION_FAILED, LEASE_HELD, LEASE_LOST, NEVER_APPLIED, QUOTA_EXCEEDED, HISTORY_LOST -> true;
            default -> false;
        };
    }
}
