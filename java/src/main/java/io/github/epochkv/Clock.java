package io.github.epochkv;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * A monotonic clock in nanoseconds that also counts a suspend of the machine, which System.nanoTime omits on Linux.
 * A suspend moves the wall clock against nanoTime. On Linux, CLOCK_BOOTTIME then tells it from a step of the wall clock.
 * Elsewhere every forward step counts, which can only end a lease early.
 */
final class Clock {
    static final long MILLISECOND = 1_000_000;
    static final long SECOND = 1000 * MILLISECOND;
    static final long NEVER = Long.MAX_VALUE;

    private static final Path UPTIME_FILE = Path.of("/proc/uptime");
    private static final long UPTIME_RESOLUTION = 10 * MILLISECOND;
    /** A smaller change of the wall clock's offset is within the margin of a lease's deadline. */
    private static final long TOLERANCE = 3 * MILLISECOND;

    private final LongSupplier monotonicClock;
    private final LongSupplier wallClock;
    private final LongSupplier bootClock;
    private final long origin;
    private final long bootOffset;
    private volatile long wallOffset;
    private volatile long suspendedTime;

    /** bootClock can be null. */
    Clock(LongSupplier monotonicClock, LongSupplier wallClock, LongSupplier bootClock) {
        this.monotonicClock = monotonicClock;
        this.wallClock = wallClock;
        this.bootClock = bootClock;
        origin = monotonicClock.getAsLong() - 3600 * SECOND; // A time of 0 then stands for long ago.
        wallOffset = measureOffset(wallClock);
        bootOffset = bootClock == null ? 0 : measureOffset(bootClock);
    }

    static Clock createSystemClock() {
        return new Clock(System::nanoTime, () -> System.currentTimeMillis() * MILLISECOND,
                Files.isReadable(UPTIME_FILE) ? Clock::readUptime : null);
    }

    /** Rounds down, to a number that fits a field of 32 bits. */
    static long convertToMillis(long duration) {
        return Math.min(duration / MILLISECOND, Integer.MAX_VALUE);
    }

    /** Returns a positive duration of the program in nanoseconds. A very long one is shortened, so that no time overflows. */
    static long convertTimeout(Duration timeout) {
        if (timeout.isNegative() || timeout.isZero()) {
            throw new IllegalArgumentException("the timeout is " + timeout + ", expected a positive duration");
        }
        return Math.min(TimeUnit.NANOSECONDS.convert(timeout), NEVER / 2);
    }

    /** Returns a random duration between half of duration and all of it. */
    static long addJitter(long duration) {
        return duration - ThreadLocalRandom.current().nextLong(duration / 2 + 1);
    }

    /** Returns the jittered delay after failureCount failures. It doubles from minDelay to maxDelay. */
    static long computeBackoff(long minDelay, long maxDelay, int failureCount) {
        return addJitter(Math.min(minDelay << Math.min(failureCount, 16), maxDelay));
    }

    long getTime() {
        long time = monotonicClock.getAsLong();
        if (Math.abs(wallClock.getAsLong() - time - wallOffset) > TOLERANCE) {
            measureSuspend();
        }
        return time - origin + suspendedTime;
    }

    private synchronized void measureSuspend() {
        long offset = measureOffset(wallClock);
        if (Math.abs(offset - wallOffset) < TOLERANCE / 2) {
            return; // The caller was preempted between its two readings.
        }
        long total = suspendedTime + offset - wallOffset;
        try {
            total = bootClock == null ? total : measureOffset(bootClock) - bootOffset + UPTIME_RESOLUTION;
        } catch (UncheckedIOException e) {
            total += TOLERANCE; // The process has no free file descriptor, so the wall clock's step counts.
        }
        suspendedTime = Math.max(suspendedTime, total);
        wallOffset = offset;
    }

    /** Returns the difference between clock and the monotonic clock, from the least disturbed of several readings. */
    private long measureOffset(LongSupplier clock) {
        long offset = 0;
        long leastDuration = NEVER;
        for (int attempt = 0; attempt < 10 && leastDuration > MILLISECOND / 4; attempt++) {
            long start = monotonicClock.getAsLong();
            long reading = clock.getAsLong();
            long duration = monotonicClock.getAsLong() - start;
            if (duration < leastDuration) {
                leastDuration = duration;
                offset = reading - start;
            }
        }
        return offset;
    }

    private static long readUptime() {
        try {
            return (long) (Double.parseDouble(Files.readString(UPTIME_FILE).split(" ")[0]) * SECOND);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
