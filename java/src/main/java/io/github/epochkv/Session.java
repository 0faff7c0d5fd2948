package io.github.epochkv;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps any number of leases and plain keys alive with one renewal. When it expires, is released or is revoked, they all end.
 * Attach them with {@link LeaseOptions#inSession} and {@link WriteOptions#inSession}. Any thread may use it.
 */
public final class Session implements AutoCloseable {
    final Lease lease;

    Session(Lease lease) {
        this.lease = lease;
    }

    /** Returns the key of the session's own lease. */
    public String getKey() {
        return lease.getKey();
    }

    /** Returns the fencing token of the session's own lease. */
    public long getToken() {
        return lease.getToken();
    }

    /** Is as {@link Lease#isValid}. */
    public boolean isValid() {
        return lease.isValid();
    }

    /** Is as {@link Lease#getRemainingTime}. Each attached lease has the same. */
    public Duration getRemainingTime() {
        return lease.getRemainingTime();
    }

    /** Is as {@link Lease#whenEnded}. */
    public CompletableFuture<EpochKvException> whenEnded() {
        return lease.whenEnded();
    }

    /** Ends the handles of the attached leases, and then releases the session. Its keys are free shortly afterwards. */
    public CompletableFuture<Void> release() {
        return lease.release();
    }

    /** Is as {@link Lease#close}. */
    @Override
    public void close() {
        lease.close();
    }

    /** The fields have the same numbers in a request and in an operation of a transaction. */
    void encodeName(Encoder output) {
        output.putText(Request.SESSION_KEY, getKey()).putNumber(Request.SESSION_TOKEN, getToken());
        output.putNumber(Request.SESSION_PROOF, lease.sessionProof);
    }
}
