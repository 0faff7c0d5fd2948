package io.github.epochkv;

/** The reason for an {@link EpochKvException}. A write that fails with any code but {@link #UNKNOWN} has not applied, and never will. */
public enum ErrorCode {
    /** The write may have applied, or may still apply. {@link Client#resolve} finds out. */
    UNKNOWN,
    /** No answer came in time, or a lock was not granted in time. The message names the last error. */
    UNAVAILABLE,
    /** The client has too many pending operations. */
    TOO_MANY_REQUESTS,
    /** The lease to claim does not exist, or a resolved deletion has found no key. */
    NOT_FOUND,
    /** A condition is false, or the key of a lock holds a plain value. */
    CONDITION_FAILED,
    /** The key is a lease, and the call lacks its token. */
    LEASE_HELD,
    /** The lease has expired or been revoked. */
    LEASE_LOST,
    /** No renewal has succeeded before the lease's deadline. */
    LEASE_UNCONFIRMED,
    /** This client has released or transferred the lease. */
    LEASE_RELEASED,
    /** An unknown write has not applied, and now never can. */
    NEVER_APPLIED,
    /** The request is malformed. */
    INVALID,
    /** The request exceeds a limit. */
    TOO_LARGE,
    /** The node is at its memory or disk quota. */
    QUOTA_EXCEEDED,
    /** A certificate is rejected, or lacks the right. */
    PERMISSION_DENIED,
    /** A watch cannot continue without a gap. List again, and watch from the list's cursor. */
    HISTORY_LOST,
    /** A restore has replaced the cluster, or a cursor belongs to another. Discard tokens, versions and cursors. */
    WRONG_CLUSTER,
    /** The client or the watcher has been closed. */
    CLOSED
}
