"""Attempts and retries. A write applies at most once, and its error says whether it may have applied."""

import asyncio
import functools
import itertools
import math
import os
import random
import time
import weakref
from collections.abc import Callable, Sequence

from .. import _errors
from .._clock import read_clocks
from .._errors import ClosedError, Error, OutcomeUnknownError, OverloadedError, UnavailableError, WrongClusterError
from .._tls import Credentials
from ..api import protocol_pb2 as protocol
from ..api.flow_pb2 import REQUEST_CLASS_BACKGROUND, REQUEST_CLASS_CALL
from ..api.request_pb2 import Request, Response
from .call import BACKGROUND_QUEUE, CALL_QUEUE, POLL_QUEUE, RENEWAL_QUEUE, Call
from .node import Node, describe_response
from .review import Reviewer
from .router import Router
from .routes import Route
from .unresolved import UnresolvedWrites, is_plain_renewal

# An older seen version leaves a write too little time for its retries.
_MAX_SEEN_VERSION_AGE_SECONDS = 7.0
# That age counts from the request, because its response can wait for a paused client. The credit lets the version
# of a probe that has taken all of its timeout still start a write.
_PROBE_AGE_CREDIT_SECONDS = 2.0
# A later attempt of a plain renewal takes a new request ID, so that its success gives the lease a whole TTL.
_RENEWAL_RESTART_SECONDS = 1.0
_IDEMPOTENCY_GRACE_SECONDS = 60.0
_CLOSE_TIMEOUT_SECONDS = 0.5

_OUTCOMES = frozenset(
    (
        protocol.STATUS_OK,
        protocol.STATUS_NOT_FOUND,
        protocol.STATUS_CONDITION_FAILED,
        protocol.STATUS_LEASE_HELD,
        protocol.STATUS_LEASE_LOST,
        protocol.STATUS_NEVER_APPLIED,
        protocol.STATUS_QUOTA_EXCEEDED,
        protocol.STATUS_HISTORY_LOST,
    )
)
_FINAL_REJECTIONS: dict[int, type[Error]] = {
    protocol.STATUS_INVALID: _errors.InvalidError,
    protocol.STATUS_TOO_LARGE: _errors.TooLargeError,
    protocol.STATUS_PERMISSION_DENIED: _errors.PermissionDeniedError,
}

_engines: weakref.WeakSet["Engine"] = weakref.WeakSet()


class PartitionSplitError(Exception):
    """The partition that a call addresses as a whole has been replaced by its children."""


class _WriteFuture(asyncio.Future[Response]):
    """Reports a cancellation or an error at once. A canceller's next write can begin before the task has resumed."""

    on_failure: Callable[[], None]

    def cancel(self, msg: object = None) -> bool:
        is_cancelled = super().cancel(msg)
        if is_cancelled:
            self.on_failure()
        return is_cancelled

    def set_exception(self, exception: type | BaseException) -> None:
        super().set_exception(exception)
        self.on_failure()


class Engine:
    """Runs on one event loop, that of its first call. A response advances its call, and a review all that wait."""

    def __init__(
        self, addresses: Sequence[str], tls: Credentials | None, cluster_id: int, endpoints_only: bool
    ) -> None:
        self.router = Router(self, addresses, tls, cluster_id, endpoints_only)
        self.unresolved = UnresolvedWrites(self)
        self.reviewer = Reviewer(self)
        # The message of the ClosedError of each new call. It is empty while the client is open.
        self.closed_error = ""
        self.on_succession: Callable[[str], object] = lambda _: None
        self._client_id = int.from_bytes(os.urandom(8)) | 1
        self._sequences = itertools.count(1)
        self.calls: dict[Call, None] = {}
        self._loop: asyncio.AbstractEventLoop | None = None
        _engines.add(self)

    @property
    def loop(self) -> asyncio.AbstractEventLoop:
        # In Python 3.11, functools.cached_property has one lock for all instances, which a fork can inherit.
        if self._loop is None:
            self._loop = asyncio.get_running_loop()
        return self._loop

    async def execute(
        self, request: Request, timeout: float, *, is_write: bool = False, partition: int = 0, is_ordered: bool = True
    ) -> Response:
        """Returns the owner's outcome, a failed one too. The engine owns request until then.

        A request with cluster_id fails in any other cluster. One with partition addresses it as a whole, and can
        raise PartitionSplitError. With is_ordered, it follows the unresolved writes of its keys.
        """
        loop = self.loop
        if self.closed_error or loop is not asyncio.get_running_loop():
            closed = ClosedError(self.closed_error or "the client belongs to the event loop of its first call")
            if request.idempotency_key:
                raise _errors.include_earlier_calls(closed) from closed
            raise closed
        now = time.monotonic()
        future = _WriteFuture(loop=loop) if is_write else loop.create_future()
        call = Call(request, partition, is_write, now, timeout, future)
        if isinstance(future, _WriteFuture):
            future.on_failure = functools.partial(self._end_write, call)
        try:
            if self.unresolved.barriers.queues and is_ordered:
                await self.wait_for_earlier_writes(request, timeout, is_write)
                now = time.monotonic()
            self._start_call(call, now)
            return await future
        except BaseException as error:
            if not is_write:
                self._remove_call(call)
            elif call.response is not None or not future.done():
                self._end_write(call)
            is_malformed = isinstance(error, _errors.InvalidError | _errors.TooLargeError)
            if isinstance(error, _errors.NotAppliedError) and is_write:
                if call.unknown_count:
                    raise OutcomeUnknownError(f"the write may have applied: {error}") from error
                if request.idempotency_key and not is_malformed:
                    raise _errors.include_earlier_calls(error) from error
            raise
        finally:
            if isinstance(future, _WriteFuture):
                del future.on_failure  # It forms a reference cycle.

    def _end_write(self, call: Call) -> None:
        self._remove_call(call)
        self.unresolved.record_end(call)

    def start_renewal(self, request: Request, timeout: float, on_end: Callable[[Call], None]) -> Call:
        """Like execute for a plain renewal, which needs neither an order nor a resolution, and so no task."""
        now = time.monotonic()
        call = Call(request, 0, True, now, timeout, self.loop.create_future())
        call.on_end = on_end
        self._start_call(call, now)
        return call

    async def wait_for_earlier_writes(self, request: Request, timeout: float, is_write: bool) -> None:
        if not await self.unresolved.wait_for_writes(request, timeout, is_write):
            raise UnavailableError(f"an earlier write of the key is still unresolved after {timeout:g} s")

    async def close(self) -> None:
        """Gives the resolutions, and the withdrawals of abandoned acquisitions, a short time."""
        if not self.closed_error and (resolutions := self.unresolved.barriers.list_tasks()):
            await asyncio.wait(resolutions, timeout=_CLOSE_TIMEOUT_SECONDS)
        if self.closed_error:
            return
        self.closed_error = "the client is closed"
        tasks = set(self.router.tasks)
        for call in list(self.calls):
            self.fail_call(call, ClosedError(self.closed_error))
        for task in tasks:
            task.cancel()
        for node in self.router.list_connections():
            node.disconnect()
        if tasks:
            await asyncio.wait(tasks)

    def detach_calls(self, node: Node) -> None:
        """Follows the end of the connection to node."""
        for call in self.calls:
            if call.node is node:
                call.leave_node()
                call.last_error = node.last_error
        self.reviewer.schedule_review()

    def fail_unrouted_calls(self, error: Error) -> None:
        for call in [call for call in self.calls if call.route is None]:
            self.fail_call(call, error)

    def handle_succession(self, error: Error, has_reached_predecessor: bool) -> None:
        """Ends the handles and the calls of the replaced cluster. Reads of one key continue in its successor."""
        self.unresolved.record_succession(has_reached_predecessor)
        self.on_succession(str(error))
        for call in list(self.calls):
            if call.operation == protocol.OPERATION_GET:
                call.leave_node()
                call.request.cluster_id, call.route, call.retry_time = 0, None, math.inf
            elif call.request.cluster_id:
                self.fail_call(call, error)

    def expire_call(self, call: Call) -> None:
        route, router = call.route, self.router
        causes = [call.last_error, route.owner.last_error if route else router.lookup_error]
        if call.node and not call.attempt_id:
            causes.insert(0, OverloadedError(f"{call.node.address} had no room for the request"))
        elif call.node is None:
            causes += [node.last_error for node in router.endpoints]
        cause = next(filter(None, causes), UnavailableError("no response"))
        self.fail_call(call, type(cause)(f"no outcome within {call.deadline - call.start_time:.3g} s: {cause}"))

    def handle_response(self, call: Call, node: Node, response: Response, now: float) -> None:
        status = response.status
        if node is not call.node or response.call_id != call.attempt_id:
            # After a retry, only the success of an earlier attempt is the outcome.
            if status == protocol.STATUS_OK:
                for earlier_node, attempt_id, restart_instant in call.earlier_attempts:
                    if earlier_node is node and attempt_id == response.call_id:
                        call.restart_instant = restart_instant
                        self._finish_call(call, response)
            return
        route = call.route
        assert route is not None
        call.node, call.attempt_id = None, 0
        if status not in _OUTCOMES:
            self._handle_rejection(call, route, node, response, now)
            return
        node.outcome_time, route.stall_time = now, math.inf
        if call.queue_index != POLL_QUEUE:
            route.seen_time, version, version_time = now, response.commit_version, call.due_time
            if call.operation == protocol.OPERATION_PROBE:
                version_time = min(version_time + _PROBE_AGE_CREDIT_SECONDS, now)
            if version_time > route.version_time:
                route.version_time = version_time
            if version > route.seen_version:
                route.seen_version = version
        self.router.budget.outcome_count += 1
        if call.has_paid_retry:
            self.router.budget.record_retry_success(route, now)
            self.reviewer.schedule_review()
        if self.router.isolation.waiting_nodes:
            self.router.isolation.record_outcome()
            self.reviewer.schedule_review()
        self._finish_call(call, response)

    def _handle_rejection(self, call: Call, route: Route, node: Node, response: Response, now: float) -> None:
        request, status, description = call.request, response.status, describe_response(node.address, response)
        if status in _FINAL_REJECTIONS:
            call.unknown_count -= call.is_write
            self.fail_call(call, _FINAL_REJECTIONS[status](response.message))
            return
        call.last_error = (OverloadedError if status == protocol.STATUS_OVERLOADED else UnavailableError)(description)
        if status in (protocol.STATUS_REDIRECT, protocol.STATUS_OVERLOADED, protocol.STATUS_WRONG_CLUSTER):
            call.unknown_count -= call.is_write
        elif status == protocol.STATUS_OUTCOME_EXPIRED:
            call.unknown_count -= call.is_write
            is_key_used = request.idempotency_key and not (response.is_seen_version_stale and self._is_new(call, now))
            if (call.unknown_count and not is_plain_renewal(request)) or is_key_used or not call.is_write:
                self.fail_call(call, call.last_error)
                return
            route.seen_version, route.seen_time, route.version_time = response.commit_version, now, call.due_time
            call.seen_time = call.restart_time = -math.inf
            if call.failure_count == 0:  # The attempt has served as a probe.
                call.failure_count = 1
                self.dispatch_call(call, now)
                return
        if status == protocol.STATUS_REDIRECT and request.operation == protocol.OPERATION_WATCH:
            request.after_version = max(request.after_version, response.commit_version)
        call.failure_count += 1
        call.review_time = 0.0
        call.retry_time = now + min(0.002 * 2 ** min(call.failure_count, 8), 0.512) * random.uniform(0.5, 1)
        self.router.learn_routes(node, response, now)
        if status == protocol.STATUS_WRONG_CLUSTER:
            call.last_error = WrongClusterError(description)
        elif response.retry_after_ms and now + response.retry_after_ms / 1000 > call.deadline:
            if call.queue_index != RENEWAL_QUEUE:
                self.expire_call(call)
        elif status == protocol.STATUS_OVERLOADED:
            if call.queue_index == RENEWAL_QUEUE:  # The node's pause holds back only the other queues.
                call.retry_time = max(call.retry_time, now + response.retry_after_ms / 1000)
            if request.allow_forwarding and call.failure_count > 2:
                route.record_relay_failure(node, now)  # Each node has its own limits on relayed requests.
        elif route.is_current and status in (protocol.STATUS_REDIRECT, protocol.STATUS_IN_DOUBT):
            if request.allow_forwarding:
                route.record_relay_failure(node, now)
            elif node.name != route.owner_name and node.connection:
                node.fail_connection(UnavailableError(f"{node.address} is {node.name}, expected {route.owner_name}"))

    def _is_new(self, call: Call, now: float) -> bool:
        """Reports whether the write may take a new request ID and seen version.

        An earlier call can have used its idempotency key, whose outcome is certain to outlast only the grace period.
        """
        return call.unknown_count == 0 and (
            now - call.start_time < _IDEMPOTENCY_GRACE_SECONDS or not call.request.idempotency_key
        )

    def _start_call(self, call: Call, now: float) -> None:
        self.calls[call] = None
        self.reviewer.start_reviews()
        self.dispatch_call(call, now)

    def dispatch_call(self, call: Call, now: float) -> None:
        """Passes call, which no node has, to a node if it can. Otherwise the next review tries again."""
        router, request = self.router, call.request
        if self.closed_error:
            self.fail_call(call, ClosedError(self.closed_error))
            return
        route = call.route = router.table.find_route(call.key_hash)
        if route is None:
            self._schedule_first_review(call, now)
            return
        if request.cluster_id != router.cluster_id:
            if request.cluster_id:
                message = f"the client is in cluster {router.cluster_id:016x}, expected {request.cluster_id:016x}"
                self.fail_call(call, WrongClusterError(message))
                return
            request.cluster_id = router.cluster_id
        if call.operation == protocol.OPERATION_ROUTES:
            self._finish_call(call, Response())  # The caller has waited for the route of its key.
            return
        if call.partition and call.partition != route.partition:
            if route.partition > call.partition:
                self.fail_call(call, PartitionSplitError())
            elif route.seen_time > call.start_time:
                self.fail_call(call, _errors.HistoryLostError(f"partition {route.partition} has not split"))
            else:
                self._wait_for_probe(call, route)  # Only its owner can tell whether the route is outdated.
            return
        is_relayed = not route.owner.is_responsive or router.endpoints_only
        if is_relayed or now != call.start_time:
            request.allow_forwarding = is_relayed
            if not call.is_write and call.queue_index in (CALL_QUEUE, BACKGROUND_QUEUE):
                is_stale = router.isolation.is_stale(call, now)
                call.queue_index = BACKGROUND_QUEUE if is_stale else CALL_QUEUE
                request.requested_class = REQUEST_CLASS_BACKGROUND if is_stale else REQUEST_CLASS_CALL
        node = router.select_relay(route, now) if is_relayed else route.owner
        isolation = router.isolation
        if (
            node is None
            or route.owner in isolation.waiting_nodes
            or (isolation.silence_time != math.inf and not isolation.admit_trial(node, now))
        ):
            self._schedule_first_review(call, now)
        elif not call.is_write or self._identify_write(call, route, now):
            request.partition, request.epoch = route.partition, route.epoch
            if call.queue_index == RENEWAL_QUEUE and node.bypass and node.bypass.is_responsive:
                node = node.bypass
            node.submit_call(call, now)

    def _schedule_first_review(self, call: Call, now: float) -> None:
        if now == call.start_time:
            self.reviewer.schedule_review()

    def _identify_write(self, call: Call, route: Route, now: float) -> bool:
        """Sets the request ID and the seen version, and returns False if the write cannot be sent now."""
        request = call.request
        idempotency_key = request.idempotency_key
        if idempotency_key and self.unresolved.is_outcome_lost(idempotency_key, now):
            self.fail_call(call, UnavailableError("a restore has dropped the outcomes of idempotency keys"))
            return False
        if is_plain_renewal(request) and not idempotency_key:
            # It needs no probe, because it starts again if its seen version is too old.
            if now - call.restart_time > _RENEWAL_RESTART_SECONDS:
                request.sequence, call.restart_time, call.restart_instant = 0, now, read_clocks()
            if request.sequence == 0:
                request.seen_version = route.seen_version
        elif now - call.seen_time > _MAX_SEEN_VERSION_AGE_SECONDS and self._is_new(call, now):
            if now - route.version_time > _MAX_SEEN_VERSION_AGE_SECONDS:
                self._wait_for_probe(call, route)
                return False
            request.seen_version, call.seen_time = route.seen_version, route.version_time
            if request.operation != protocol.OPERATION_RESOLVE:  # Its request ID names a write or an ended session.
                request.sequence = 0
        request.is_retry = request.sequence != 0
        if request.sequence == 0:
            request.client_id, request.sequence = self._client_id, next(self._sequences)
        if idempotency_key:
            request.seen_version = max(request.seen_version, 1)  # 0 would turn the owner's check off.
        return True

    def _wait_for_probe(self, call: Call, route: Route) -> None:
        async def fetch_seen_version(waiters: dict[Call, None]) -> None:
            request = Request(operation=protocol.OPERATION_PROBE, route_hash=call.key_hash)
            try:
                await self.execute(request, _MAX_SEEN_VERSION_AGE_SECONDS, partition=route.partition)
            except (Error, PartitionSplitError) as error:
                for waiter in waiters:
                    if isinstance(error, _errors.PermissionDeniedError | _errors.InvalidError):
                        self.fail_call(waiter, error)
                    elif isinstance(error, UnavailableError | OverloadedError):
                        waiter.last_error = error

        def dispatch_waiters(_: object) -> None:
            waiters, route.probe_waiters, now = route.probe_waiters or {}, None, time.monotonic()
            for waiter in waiters:
                if waiter in self.calls and waiter.node is None and waiter.retry_time == math.inf:
                    self.dispatch_call(waiter, now)

        if route.probe_waiters is None:
            route.probe_waiters = {}
            self.router.start_task(fetch_seen_version(route.probe_waiters)).add_done_callback(dispatch_waiters)
        route.probe_waiters[call] = None

    def _remove_call(self, call: Call) -> None:
        self.calls.pop(call, None)
        if call.node:
            call.leave_node()
        for node, attempt_id, _ in call.earlier_attempts:
            node.attempts.pop(attempt_id, None)

    def _finish_call(self, call: Call, response: Response) -> None:
        self._remove_call(call)
        call.response = response
        if call.is_write and call.request.idempotency_key:
            self.unresolved.record_outcome(call.request, response)
        if not call.future.done():
            call.future.set_result(response)
            if call.on_end:
                call.on_end(call)

    def fail_call(self, call: Call, error: Exception) -> None:
        self._remove_call(call)
        if not call.future.done():
            call.future.set_exception(type(error)(*error.args))
            if call.on_end:
                self.loop.call_soon(call.on_end, call)


def _close_inherited_engines() -> None:
    for engine in _engines:
        engine.closed_error = engine.closed_error or "the client belongs to the process that has forked this one"


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_close_inherited_engines)
