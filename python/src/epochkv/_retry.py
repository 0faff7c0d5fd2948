"""The limits on retries: exponential backoff for each call, and a budget for a whole client."""

import random
import threading
import time

from ._clock import Deadline
from ._failure import FailedAttempt

_FIRST_BACKOFF_SECONDS = 0.02
_MAX_BACKOFF_DOUBLINGS = 6
_MAX_RETRY_BURST = 50.0
_RETRIES_PER_SECOND = 10.0
_RETRIES_PER_SUCCESS = 0.1


def get_backoff(failure_count: int) -> float:
    """Returns a random delay in seconds after failure_count consecutive failures."""
    limit = _FIRST_BACKOFF_SECONDS * 2.0 ** min(failure_count - 1, _MAX_BACKOFF_DOUBLINGS)
    return random.uniform(limit / 2, limit)


class RetryBudget:
    """A token bucket that bounds a client's retry rate, whatever its number of threads."""

    def __init__(self) -> None:
        self._mutex = threading.Lock()
        self._balance = _MAX_RETRY_BURST
        self._refill_time = time.monotonic()

    def record_success(self, refund_count: int) -> None:
        with self._mutex:
            self._balance += _RETRIES_PER_SUCCESS + refund_count

    def take_retry(self) -> bool:
        """Deducts one retry, or returns False if the budget is exhausted."""
        with self._mutex:
            now = time.monotonic()
            self._balance = min(self._balance + (now - self._refill_time) * _RETRIES_PER_SECOND, _MAX_RETRY_BURST)
            self._refill_time = now
            if self._balance < 1:
                return False
            self._balance -= 1
            return True


class Retries:
    """Paces the attempts of one call. The budget bounds only futile retries, so that it never delays a failover."""

    def __init__(self, budget: RetryBudget, cancelled: threading.Event) -> None:
        self._budget = budget
        self._cancelled = cancelled
        self._failure_count = 0
        self._has_paid = False

    def record_success(self) -> None:
        """Refunds the last retry. A later failure counts as the first."""
        self._budget.record_success(int(self._has_paid))
        self._failure_count, self._has_paid = 0, False

    def wait_for_retry(self, attempt: FailedAttempt, deadline: Deadline) -> bool:
        """Waits for the pushback, the backoff and the budget. Returns False if no retry may start before deadline."""
        self._failure_count += 1
        is_free = attempt.needs_failover and self._failure_count == 1
        delay = attempt.pushback + get_backoff(self._failure_count)
        while attempt.is_retryable and delay < deadline.get_remaining():
            if self._cancelled.wait(delay) or is_free or self._budget.take_retry():
                self._has_paid = not is_free
                return deadline.get_remaining() > 0
            delay = get_backoff(self._failure_count)
        return False
