"""The periodic pass over the calls that wait, which replaces a timer for each."""

import asyncio
import math
import time
from typing import TYPE_CHECKING

from .._errors import OverloadedError
from ..api import protocol_pb2 as protocol
from .call import BACKGROUND_QUEUE, POLL_QUEUE, RENEWAL_QUEUE, Call
from .node import BUSY_SECONDS, OVERDUE_SECONDS, Node
from .routes import Route

if TYPE_CHECKING:
    from .engine import Engine

_REVIEW_INTERVAL_SECONDS = 0.05
_ISOLATED_REVIEW_INTERVAL_SECONDS = 0.25
# If many calls wait, reviews are spaced so that they take this share of the time.
_MAX_REVIEW_SHARE = 0.2
_MAX_LOOP_DELAY_SECONDS = 0.5
_STALL_SECONDS = 1.25
# The node of a long poll is pinged after this long without a response.
_POLL_SILENCE_SECONDS = 1.0
_REDIRECT_WAIT_SECONDS = 0.5
# A renewal is resent after this share of its remaining time, and at least the minimum, whatever its node reports
# and the budget allows. The remaining time counts up to the default TTL.
_RENEWAL_TIMEOUT_SHARE, _MIN_RENEWAL_TIMEOUT_SECONDS = 1 / 3, 3.0
_MAX_REMAINING_SECONDS = 20.0


def _is_resend_due(call: Call, now: float) -> bool:
    remaining = min(call.deadline - call.due_time, _MAX_REMAINING_SECONDS)
    timeout = max(remaining * _RENEWAL_TIMEOUT_SHARE, _MIN_RENEWAL_TIMEOUT_SECONDS)
    return call.queue_index == RENEWAL_QUEUE and now - call.due_time > timeout


class Reviewer:
    """Ends calls at their deadlines, finds silent nodes and lost attempts, and asks for the routes that calls need."""

    def __init__(self, engine: "Engine") -> None:
        self._engine = engine
        # The recent lateness of the event loop's timers. A response can wait unread for that long.
        self.loop_delay = 0.0
        self._review_timer: asyncio.Handle | None = None
        self._review_due_time = 0.0
        self._needs_full_review = False
        self._earliest_review_time = 0.0
        # The calls of the present review whose retries need the budget.
        self._due_calls: dict[Route, list[Call]] = {}

    def start_reviews(self) -> None:
        """They continue for as long as the engine has calls."""
        if self._review_timer is None:
            self._start_timer(_REVIEW_INTERVAL_SECONDS)

    def schedule_review(self) -> None:
        """Follows a change of a route or a node."""
        if self._engine.calls and not self._needs_full_review:
            self._needs_full_review = True
            if self._review_timer:
                self._review_timer.cancel()
            self._start_timer(max(self._earliest_review_time - time.monotonic(), 0))

    def _start_timer(self, delay: float) -> None:
        self._review_due_time = time.monotonic() + delay
        self._review_timer = self._engine.loop.call_later(delay, self._review_calls)

    def _review_calls(self) -> None:
        now, start_cpu_time = time.monotonic(), time.thread_time()
        self.loop_delay = max(min(now - self._review_due_time, _MAX_LOOP_DELAY_SECONDS), self.loop_delay * 0.8)
        is_full, self._needs_full_review, self._review_timer = self._needs_full_review, False, None
        calls = [call for call in self._engine.calls if is_full or call.review_time <= now or call.deadline <= now]
        calls.sort(key=lambda call: call.queue_index)  # Renewals get their partition's retries first.
        unrouted_hashes: dict[int, None] = {}
        stalled_routes: set[Route] = set()
        nodes: dict[Node, bool] = {}
        isolation, interval = self._engine.router.isolation, _REVIEW_INTERVAL_SECONDS
        try:
            if isolation.waiting_nodes:
                self._advance_turns(now)
            for call in calls:
                if call not in self._engine.calls:
                    continue
                if call.deadline <= now:
                    self._engine.expire_call(call)
                elif call.node is None and (denial := self._engine.router.find_denial(call)):
                    self._engine.fail_call(call, denial)
                elif self._review_call(call, nodes, now) and call.route and call.route.is_current:
                    stalled_routes.add(call.route)
                elif call.route is None and call in self._engine.calls:
                    unrouted_hashes[call.key_hash] = None
            self._release_retries(now)
            for node, is_overdue in nodes.items():
                node.release_calls(now)
                if is_overdue:
                    node.check_health(now)
            if unrouted_hashes:
                self._engine.router.look_up_routes(list(unrouted_hashes), now)
            if stalled_routes:
                self._engine.router.subscribe_to_routes(stalled_routes, now)
            if isolation.is_active(now):
                deadline = min((call.deadline for call in self._engine.calls), default=math.inf)
                interval = max(interval, min(deadline - now, _ISOLATED_REVIEW_INTERVAL_SECONDS))
        finally:
            pause = min((time.thread_time() - start_cpu_time) / _MAX_REVIEW_SHARE, _MAX_LOOP_DELAY_SECONDS)
            self._earliest_review_time = now + pause
            if self._engine.calls and self._review_timer is None:
                self._start_timer(max(pause, interval))

    def _release_retries(self, now: float) -> None:
        due_calls, self._due_calls = self._due_calls, {}
        for call in self._engine.router.budget.admit_retries(due_calls, len(self._engine.calls), now):
            if call in self._engine.calls:
                self._resend_call(call, now)

    def _advance_turns(self, now: float) -> None:
        deadlines: dict[Node, float] = {}
        for call in self._engine.calls:
            if call.route:
                deadlines[call.route.owner] = min(deadlines.get(call.route.owner, math.inf), call.deadline)
        self._engine.router.isolation.advance_turns(deadlines, now)

    def _review_call(self, call: Call, nodes: dict[Node, bool], now: float) -> bool:
        """Advances call, and reports whether it waits for a newer route. It marks an overdue node in nodes."""
        route, node = call.route, call.node
        if route is not None and route.is_current:
            if route.owner in self._engine.router.isolation.waiting_nodes:
                return False
            if node is not None:
                if node.is_responsive:
                    return self._review_attempt(call, route, node, nodes, now)
                nodes[node] = True
                other = route.owner if route.owner.is_responsive else self._engine.router.select_relay(route, now)
                if other is None:
                    return True
            elif call.retry_time != math.inf:
                if now < call.retry_time or not _is_resend_due(call, now):
                    if now >= call.retry_time:
                        self._due_calls.setdefault(route, []).append(call)
                    stall_time = call.start_time + _STALL_SECONDS + route.owner.get_busy_delay(now)
                    return not isinstance(call.last_error, OverloadedError) or now > stall_time
            elif route.probe_waiters is not None and call in route.probe_waiters and call.is_write:
                return False
        elif route and node and node.is_responsive and self._awaits_redirect(call, now - route.replace_time):
            call.review_time = 0.0
            return False
        call.leave_node()
        self._engine.dispatch_call(call, now)
        if call.route is None or call.node is not None:
            return call.failure_count > 1
        # A dial that has just begun is no reason to doubt the route.
        owner = call.route.owner
        return owner.last_error is not None or now - owner.failure_time > OVERDUE_SECONDS

    def _awaits_redirect(self, call: Call, route_age: float) -> bool:
        """The former owner's redirect can advance the cursor of a watch into the new owner's history."""
        return (
            call.operation == protocol.OPERATION_WATCH and call.attempt_id != 0 and route_age < _REDIRECT_WAIT_SECONDS
        )

    def _review_attempt(self, call: Call, route: Route, node: Node, nodes: dict[Node, bool], now: float) -> bool:
        if node not in nodes:
            node.expire_estimates(now)
        overdue_time = now - call.due_time - node.request_delay - node.round_trip - 2 * self.loop_delay
        if call.queue_index == BACKGROUND_QUEUE and not (
            call.attempt_id or self._engine.router.isolation.is_stale(call, now)
        ):
            call.leave_node()
            self._engine.dispatch_call(call, now)
            return False
        if call.queue_index == RENEWAL_QUEUE and call.attempt_id:
            if is_due := _is_resend_due(call, now):
                node.check_health(now)  # No reported delay may hide a failure from a renewal.
                self._engine.router.budget.congestion_end = now + BUSY_SECONDS
            if is_due or (node.bypass and node.bypass.is_responsive):
                self._resend_call(call, now)
                return is_due
            node.open_bypass(now)
        if call.attempt_id == 0 or overdue_time < OVERDUE_SECONDS + node.get_busy_delay(now):
            # A short request has had no time for its answer, however long the connection was idle before it.
            silence = now - (
                max(node.heard_time, call.due_time)
                if call.attempt_id and call.queue_index != POLL_QUEUE
                else node.heard_time
            )
            silence -= node.get_busy_delay(now)
            nodes[node] = nodes.get(node, False) or silence > _POLL_SILENCE_SECONDS
            if call.attempt_id and call.queue_index == POLL_QUEUE:
                call.review_time = min(now + _POLL_SILENCE_SECONDS / 2, call.due_time + OVERDUE_SECONDS)
            return False
        nodes[node] = True
        # The attempt is lost if the node has answered a ping that left long after it.
        loss_delay = max(2 * OVERDUE_SECONDS, 2 * node.request_delay) * 2 ** min(len(call.earlier_attempts), 3)
        if node.confirmed_time > call.due_time + loss_delay:
            self._due_calls.setdefault(route, []).append(call)
        return overdue_time > _STALL_SECONDS + node.get_busy_delay(now) or call.failure_count > 0

    def _resend_call(self, call: Call, now: float) -> None:
        if call.node and call.route:
            call.failure_count += 1
            if call.request.allow_forwarding:
                call.route.record_relay_failure(call.node, now)
        call.leave_node()
        self._engine.dispatch_call(call, now)
