"""The limit on all requests other than the first attempts of calls. See "The budget" in docs/internals/protocol.md."""

import enum
import heapq
import itertools
import math
from collections.abc import Iterator
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from .call import Call
    from .routes import Route

_QUERY_TOKEN_COUNT, _QUERIES_PER_SECOND = 16, 4
_RETRY_TOKEN_COUNT, _RETRIES_PER_SECOND, _RETRY_TOKENS_PER_OUTCOME = 10, 5, 0.1
# A retry that succeeds admits this many more of its partition, so that its backlog follows within a few round trips.
_CREDITS_PER_SUCCESS, _MAX_CREDIT_COUNT = 3, 1024
# While nodes are congested, the buckets fill this many times slower.
_CONGESTION_SLOWDOWN = 4


class Query(enum.Enum):
    """The cost of a query, the tokens that it leaves to the other kinds, and its interval in seconds without any."""

    PING = 1, 8, 0.5
    DIAL = 2, 4, 2.0
    ROUTES = 1, 0, 1.0


class Budget:
    """Times are monotonic."""

    def __init__(self) -> None:
        # The end of the time for which some node counts as busy.
        self.congestion_end = -math.inf
        # The engine counts these since the last refill.
        self.response_count = self.outcome_count = 0
        self._query_tokens: float = _QUERY_TOKEN_COUNT
        self._retry_tokens: float = _RETRY_TOKEN_COUNT
        self._query_times = dict.fromkeys(Query, -math.inf)
        self._refill_time = 0.0
        self._retry_numbers = itertools.count(1)

    def admit_query(self, query: Query, now: float) -> bool:
        """Pays for query, and returns True, if it may be sent now."""
        (cost, reserve, interval), slowdown = query.value, self._refill_buckets(now)
        if self._query_tokens < reserve + cost and now < self._query_times[query] + interval * slowdown:
            return False
        self._query_times[query], self._query_tokens = now, max(self._query_tokens - cost, 0)
        return True

    def admit_retries(self, due_calls: dict["Route", list["Call"]], call_count: int, now: float) -> Iterator["Call"]:
        """Yields the due calls for which there are tokens. The partitions take turns, so that none delays another."""
        self._refill_buckets(now)
        outcome_tokens, self.outcome_count = self.outcome_count * _RETRY_TOKENS_PER_OUTCOME, 0
        self._retry_tokens = min(self._retry_tokens + outcome_tokens, _RETRY_TOKEN_COUNT + call_count)
        turns = [(route.retry_number, id(route), route, iter(calls)) for route, calls in due_calls.items()]
        heapq.heapify(turns)
        while turns:
            *_, route, calls = heapq.heappop(turns)
            if (route.retry_credit_count or self._retry_tokens >= 1) and (call := next(calls, None)):
                if route.retry_credit_count:
                    route.retry_credit_count -= 1
                else:
                    self._retry_tokens -= 1
                route.retry_number, call.has_paid_retry = next(self._retry_numbers), True
                heapq.heappush(turns, (route.retry_number, id(route), route, calls))
                yield call

    def record_retry_success(self, route: "Route", now: float) -> None:
        """A retry that brings an outcome is free."""
        self._retry_tokens += 1
        if now >= self.congestion_end:
            route.retry_credit_count = min(route.retry_credit_count + _CREDITS_PER_SUCCESS, _MAX_CREDIT_COUNT)

    def _refill_buckets(self, now: float) -> int:
        """Returns the present slowdown."""
        slowdown = _CONGESTION_SLOWDOWN if now < self.congestion_end else 1
        elapsed, self._refill_time = max(now - self._refill_time, 0) / slowdown, max(now, self._refill_time)
        gain, self.response_count = elapsed * _QUERIES_PER_SECOND + self.response_count / slowdown, 0
        self._query_tokens = min(self._query_tokens + gain, _QUERY_TOKEN_COUNT)
        if self._retry_tokens < _RETRY_TOKEN_COUNT:
            self._retry_tokens = min(self._retry_tokens + elapsed * _RETRIES_PER_SECOND, _RETRY_TOKEN_COUNT)
        return slowdown
