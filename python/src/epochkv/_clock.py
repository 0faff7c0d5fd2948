"""Elapsed time that neither a suspend nor a time daemon can shorten."""

import sys
import time

Instant = tuple[float, float]
"""Readings in seconds of a clock that counts suspends, and of one that is never slewed."""


def read_clocks() -> Instant:
    if sys.platform == "linux":
        return time.clock_gettime(time.CLOCK_BOOTTIME), time.clock_gettime(time.CLOCK_MONOTONIC_RAW)
    return time.time(), time.monotonic()


def read_boot_time() -> float:
    return read_clocks()[0]


def get_remaining(start: Instant, duration: float) -> float:
    """Returns the part of duration that has elapsed on neither clock since start."""
    boot_time, raw_time = read_clocks()
    boot_elapsed, raw_elapsed = boot_time - start[0], raw_time - start[1]
    remaining = duration - (boot_elapsed if boot_elapsed > raw_elapsed else raw_elapsed)
    return remaining if remaining > 0 else 0.0
