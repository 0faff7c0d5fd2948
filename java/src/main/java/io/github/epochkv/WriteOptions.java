package io.github.epochkv;

import java.util.Objects;

/** The conditions of a put or a delete. It is immutable: each method returns a changed copy. */
public final class WriteOptions {
    private static final WriteOptions DEFAULTS = new WriteOptions(0, false, 0, null);

    private final long version;
    private final boolean requiresAbsence;
    private final long token;
    private final Session session;

    private WriteOptions(long version, boolean requiresAbsence, long token, Session session) {
        this.version = version;
        this.requiresAbsence = requiresAbsence;
        this.token = token;
        this.session = session;
    }

    /** Returns the options of an unconditional write. */
    public static WriteOptions defaults() {
        return DEFAULTS;
    }

    /** Requires that the key has {@code expectedVersion}, which must be positive. */
    public WriteOptions ifVersion(long expectedVersion) {
        return new WriteOptions(checkPositive("version", expectedVersion), requiresAbsence, token, session);
    }

    /** Requires that the key of a put does not exist. */
    public WriteOptions ifAbsent() {
        return new WriteOptions(version, true, token, session);
    }

    /** Requires that the key is a lease with {@code leaseToken}. A put then replaces its value, and a delete releases it. */
    public WriteOptions withToken(long leaseToken) {
        return new WriteOptions(version, requiresAbsence, checkPositive("token", leaseToken), session);
    }

    /** Makes the key of a put end with {@code owner}. A later put without a session keeps the key for good. */
    public WriteOptions inSession(Session owner) {
        return new WriteOptions(version, requiresAbsence, token, Objects.requireNonNull(owner));
    }

    Request applyTo(Request request) {
        request.token = token;
        request.arguments.putNumber(Request.IF_VERSION, version).putFlag(Request.IF_ABSENT, requiresAbsence);
        return request.setSession(session);
    }

    /** The protocol would take 0 for no condition. */
    static long checkPositive(String name, long value) {
        if (value <= 0) {
            throw new IllegalArgumentException("the " + name + " is " + value + ", expected a positive number");
        }
        return value;
    }
}
