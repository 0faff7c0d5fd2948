"""The writes that may still apply, and that later calls on their keys must follow."""

import asyncio
import math
import time
from collections.abc import Callable, Coroutine, Sequence
from typing import TYPE_CHECKING, Any

from .._errors import Error, OutcomeUnknownError, PermissionDeniedError
from ..api import protocol_pb2 as protocol
from ..api.request_pb2 import Request, Response
from .barriers import Barrier, Barriers, Scope
from .call import Call, list_keys

if TYPE_CHECKING:
    from .engine import Engine

_IDEMPOTENCY_RETENTION_SECONDS = 600.0
# A denied request is repeated once a second, until the write's outcome would have expired.
_MAX_DENIAL_COUNT = 60
_GIVE_BACK_RETRY_SECONDS = 0.5
_ACQUISITIONS = (protocol.OPERATION_LEASE_ACQUIRE, protocol.OPERATION_LOCK_ENQUEUE, protocol.OPERATION_LEASE_CLAIM)
_LEASE_ENDS = (
    protocol.OPERATION_DELETE,
    protocol.OPERATION_LEASE_RELEASE,
    protocol.OPERATION_LEASE_TRANSFER,
    protocol.OPERATION_LEASE_REVOKE,
)


def is_plain_renewal(request: Request) -> bool:
    """Reports whether request only restarts a TTL, so that neither a late attempt nor a repetition does harm."""
    operation = request.operation
    return operation == protocol.OPERATION_LOCK_REFRESH or (
        operation == protocol.OPERATION_LEASE_RENEW and not request.has_value
    )


def _list_ended_leases(request: Request) -> set[tuple[bytes, int]]:
    """Returns the key and token of each lease that request can end. A late attempt would undo their renewals."""
    writes = [request] if request.operation in _LEASE_ENDS else request.transaction.operations
    return {(write.key, write.token) for write in writes if write.operation in _LEASE_ENDS and write.token}


class UnresolvedWrites:
    def __init__(self, engine: "Engine") -> None:
        self.barriers = Barriers()
        # A give-back is dropped with has_handle(key, token), and postponed with is_in_use(key, ticket, token).
        self.has_handle: Callable[[bytes, int], bool] = lambda *_: False
        self.is_in_use: Callable[[bytes, int, int], bool] = lambda *_: False
        self._engine = engine
        # The cluster and the expiry of each idempotency key with an unknown write, oldest first.
        self._unknown_keys: dict[bytes, tuple[int, float]] = {}
        self._all_keys_lost_until = -math.inf

    def record_end(self, call: Call) -> None:
        """Follows a write whose caller has got no outcome."""
        request = call.request
        if call.response is not None:
            if request.operation in _ACQUISITIONS and call.response.status == protocol.STATUS_OK:
                self.give_back(request.key, request.cluster_id, call.response.ticket, call.response.token)
            return
        if call.unknown_count == 0 or is_plain_renewal(request) or not (keys := list_keys(request)):
            return
        resolution = Request(
            operation=protocol.OPERATION_RESOLVE,
            key=keys[0],
            cluster_id=request.cluster_id,
            client_id=request.client_id,
            sequence=request.sequence,
            seen_version=request.seen_version,
            idempotency_key=request.idempotency_key,
        )
        barrier = self._add_barrier(keys, _list_ended_leases(request), resolution)
        if not request.idempotency_key:
            self._start_task(barrier, self._resolve_write(resolution, request.operation in _ACQUISITIONS))
            return
        barrier.timer = self._engine.loop.call_later(_IDEMPOTENCY_RETENTION_SECONDS, self._start_resolution, barrier)
        now, unknown_keys = time.monotonic(), self._unknown_keys
        unknown_keys.pop(request.idempotency_key, None)
        unknown_keys[request.idempotency_key] = request.cluster_id, now + _IDEMPOTENCY_RETENTION_SECONDS
        while unknown_keys[oldest := next(iter(unknown_keys))][1] < now:
            del unknown_keys[oldest]

    def record_outcome(self, request: Request, response: Response) -> None:
        """Follows a write with an idempotency key. Late attempts repeat its outcome, unless a quota has rejected it."""
        if response.status != protocol.STATUS_QUOTA_EXCEEDED:
            for barrier in self.barriers.list_idle(list_keys(request)):
                if self._is_repeated(barrier, request):
                    self._remove_barrier(barrier)

    def record_succession(self, has_reached_predecessor: bool) -> None:
        """A client that has not reached the predecessor may belong to a new process, which can repeat any write."""
        if not has_reached_predecessor:
            self._all_keys_lost_until = time.monotonic() + _IDEMPOTENCY_RETENTION_SECONDS

    def is_outcome_lost(self, idempotency_key: bytes, now: float) -> bool:
        """Reports whether the key may have been used before a restore, which keeps no outcomes."""
        cluster_id, expiry = self._unknown_keys.get(idempotency_key, (0, -math.inf))
        return now < self._all_keys_lost_until or (now < expiry and cluster_id != self._engine.router.cluster_id)

    def give_back(self, key: bytes, cluster_id: int, ticket: int, token: int) -> None:
        """Cancels ticket, or else releases token, in the background. Later calls on key wait for that."""
        if self._engine.closed_error:
            return
        barrier = self._add_barrier([key], {(key, token)} if token else set(), None)
        self._start_task(barrier, self._give_back(key, cluster_id, ticket, token))

    async def wait_for_writes(self, request: Request, timeout: float, is_write: bool) -> bool:
        """Reports whether the writes that request must follow are resolved within timeout.

        For a write, it starts the resolutions of those with idempotency keys.
        """
        scopes = self._list_scopes(request)
        if is_write:
            for barrier in self.barriers.list_idle(scopes):
                if not self._is_repeated(barrier, request):
                    self._start_resolution(barrier)
        return await self.barriers.wait_for_scopes(scopes, None if timeout == math.inf else timeout)

    def _list_scopes(self, request: Request) -> Sequence[Scope]:
        if request.operation == protocol.OPERATION_LIST:
            return [key for key in self.barriers.queues if isinstance(key, bytes) and key.startswith(request.key)]
        if request.operation in (protocol.OPERATION_WATCH, protocol.OPERATION_PROBE):
            return []
        return [(request.key, request.token)] if is_plain_renewal(request) else list_keys(request)

    def _is_repeated(self, barrier: Barrier, request: Request) -> bool:
        idempotency_key = barrier.resolution.idempotency_key if barrier.resolution is not None else b""
        return barrier.task is None and b"" != idempotency_key == request.idempotency_key

    def _add_barrier(
        self, keys: list[bytes], ended_leases: set[tuple[bytes, int]], resolution: Request | None
    ) -> Barrier:
        barrier = Barrier([*keys, *ended_leases], resolution)
        self.barriers.add_barrier(barrier)
        return barrier

    def _remove_barrier(self, barrier: Barrier, is_resolved: bool = True) -> None:
        if barrier.timer:
            barrier.timer.cancel()
        self.barriers.remove_barrier(barrier, is_resolved)

    def _start_resolution(self, barrier: Barrier) -> None:
        if barrier.task is None and barrier.resolution is not None:
            self._start_task(barrier, self._resolve_write(barrier.resolution, is_acquisition=False))

    def _start_task(self, barrier: Barrier, coroutine: Coroutine[Any, Any, None]) -> None:
        barrier.task = self._engine.router.start_task(coroutine)
        self.barriers.mark_running(barrier)
        barrier.task.add_done_callback(lambda task: self._end_task(barrier, task.cancelled()))

    def _end_task(self, barrier: Barrier, is_cancelled: bool) -> None:
        self._remove_barrier(barrier, is_resolved=not is_cancelled)
        if is_cancelled and barrier.resolution is not None:
            # A program can cancel all tasks, and then write. That write starts the resolution again.
            barrier.task = None
            self.barriers.add_barrier(barrier)

    async def _resolve_write(self, resolution: Request, is_acquisition: bool) -> None:
        outcome = await self._fetch_outcome(resolution, is_write=False)
        if is_acquisition and outcome is not None and outcome.status == protocol.STATUS_OK:
            await self._give_back(resolution.key, resolution.cluster_id, outcome.ticket, outcome.token)

    async def _give_back(self, key: bytes, cluster_id: int, ticket: int, token: int) -> None:
        if self.has_handle(key, token):
            return
        if self.is_in_use(key, ticket, token):
            # It leaves its barrier, for which a resumption waits.
            self._engine.loop.call_later(_GIVE_BACK_RETRY_SECONDS, self.give_back, key, cluster_id, ticket, token)
            return
        request = Request(operation=protocol.OPERATION_LOCK_CANCEL, key=key, cluster_id=cluster_id, ticket=ticket)
        if ticket == 0:
            request.operation, request.token = protocol.OPERATION_LEASE_RELEASE, token
        await self._fetch_outcome(request, is_write=True)

    async def _fetch_outcome(self, request: Request, is_write: bool) -> Response | None:
        """Has no timeout. Returns None after an expired outcome or a restore, when no attempt can apply any more."""
        for _ in range(_MAX_DENIAL_COUNT):
            try:
                return await self._engine.execute(request, math.inf, is_write=is_write, is_ordered=False)
            except (PermissionDeniedError, OutcomeUnknownError):
                await asyncio.sleep(1)
            except Error:
                break
        return None
