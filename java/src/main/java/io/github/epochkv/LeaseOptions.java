package io.github.epochkv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;

/** Describes a lease to acquire. It is immutable: each method returns a changed copy. */
public final class LeaseOptions {
    private static final Duration MIN_TTL = Duration.ofMillis(100);
    private static final Duration MAX_TTL = Duration.ofDays(7);
    private static final int MAX_HOLDER_BYTES = 1024;
    private static final long SHARED_PERMIT_COUNT = 0xffffffffL;
    private static final LeaseOptions DEFAULTS = new LeaseOptions(readDefaultHolder(), 20 * Clock.SECOND, Entry.NO_BYTES, null, 0, 0);

    final String holder;
    final long ttl;
    final byte[] value;
    final Session session;
    final long permitCount;
    /** It is 0 without a limit. */
    final long maxWait;

    private LeaseOptions(String holder, long ttl, byte[] value, Session session, long permitCount, long maxWait) {
        this.holder = holder;
        this.ttl = ttl;
        this.value = value;
        this.session = session;
        this.permitCount = permitCount;
        this.maxWait = maxWait;
    }

    private static String readDefaultHolder() {
        try {
            return ProcessHandle.current().pid() + "@" + Files.readAllLines(Path.of("/proc/sys/kernel/hostname")).get(0);
        } catch (IOException e) {
            return ManagementFactory.getRuntimeMXBean().getName(); // Outside Linux. It resolves the host's name.
        }
    }

    /** Returns the options of an exclusive lease with a TTL of 20 seconds, an empty value, and the holder {@code pid@hostname}. */
    public static LeaseOptions defaults() {
        return DEFAULTS;
    }

    /** Names the holder to others, in 1 to 1,024 bytes. The name grants nothing, except the right to claim a transfer. */
    public LeaseOptions withHolder(String name) {
        return new LeaseOptions(checkHolder(name), ttl, value, session, permitCount, maxWait);
    }

    /** Sets the time for which the lease outlives its last renewal, from 100 milliseconds to 7 days. */
    public LeaseOptions withTtl(Duration duration) {
        if (duration.compareTo(MIN_TTL) < 0 || duration.compareTo(MAX_TTL) > 0) {
            throw new IllegalArgumentException("the TTL is " + duration + ", expected " + MIN_TTL + " to " + MAX_TTL);
        }
        return new LeaseOptions(holder, duration.toMillis() * Clock.MILLISECOND, value, session, permitCount, maxWait);
    }

    /** Sets the value that is stored with the lease. */
    public LeaseOptions withValue(byte[] bytes) {
        return new LeaseOptions(holder, ttl, bytes.clone(), session, permitCount, maxWait);
    }

    /** Is {@link #withValue(byte[])} with the UTF-8 encoding of {@code text}. */
    public LeaseOptions withValue(String text) {
        return withValue(text.getBytes(UTF_8));
    }

    /** Attaches the lease to a session of the same client. It then needs no renewals, and ends with that session. */
    public LeaseOptions inSession(Session owner) {
        return new LeaseOptions(holder, ttl, value, Objects.requireNonNull(owner), permitCount, maxWait);
    }

    /** Makes the key a semaphore with up to {@code count} holders. Holders with different counts exclude each other. */
    public LeaseOptions withPermits(int count) {
        if (count < 1) {
            throw new IllegalArgumentException("the permit count is " + count + ", expected at least 1");
        }
        return new LeaseOptions(holder, ttl, value, session, count, maxWait);
    }

    /** Takes a read lock. Any number of readers hold the key together, but none beside another kind of holder. */
    public LeaseOptions asShared() {
        return new LeaseOptions(holder, ttl, value, session, SHARED_PERMIT_COUNT, maxWait);
    }

    /** Limits the wait of {@link Client#lock} and {@link Client#claim}, which is otherwise unlimited. */
    public LeaseOptions withMaxWait(Duration duration) {
        return new LeaseOptions(holder, ttl, value, session, permitCount, Clock.convertTimeout(duration));
    }

    /** Returns the options of the existing lease that a renewal has described as current. */
    LeaseOptions adopt(Entry current) {
        return new LeaseOptions(current.holder, current.ttlMillis * Clock.MILLISECOND, value, session, current.permitCount, maxWait);
    }

    void encodeHolderAndTtl(Encoder output, int holderField, int ttlField) {
        output.putText(holderField, holder).putNumber(ttlField, ttl / Clock.MILLISECOND);
    }

    static String checkHolder(String name) {
        int byteCount = Keys.encode(name).length;
        if (byteCount == 0 || byteCount > MAX_HOLDER_BYTES) {
            throw new IllegalArgumentException("the holder's name has " + byteCount + " bytes, expected 1 to " + MAX_HOLDER_BYTES);
        }
        return name;
    }
}
