package io.github.epochkv;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class ClockTest {
    private static final long MARGIN = 10 * Clock.MILLISECOND;

    private long wallTime = 1000 * Clock.SECOND;
    private long bootTime = 50 * Clock.SECOND;

    @Test
    void suspendCountsAndStepsOfTheWallClockDoNot() {
        Clock clock = new Clock(() -> 7, () -> wallTime, () -> bootTime);
        long start = clock.getTime();
        wallTime += 100 * Clock.SECOND;
        assertEquals(0, clock.getTime() - start, MARGIN);
        wallTime -= 500 * Clock.SECOND;
        assertEquals(0, clock.getTime() - start, MARGIN);
        wallTime += 30 * Clock.SECOND;
        bootTime += 30 * Clock.SECOND;
        assertEquals(30 * Clock.SECOND + MARGIN, clock.getTime() - start);
    }

    @Test
    void withoutABootClockEveryForwardStepCounts() {
        Clock clock = new Clock(() -> 7, () -> wallTime, null);
        long start = clock.getTime();
        wallTime -= 500 * Clock.SECOND;
        assertEquals(start, clock.getTime());
        wallTime += 30 * Clock.SECOND;
        assertEquals(30 * Clock.SECOND, clock.getTime() - start);
    }
}
