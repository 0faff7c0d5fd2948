"""The handle of a lease, a lock, a leadership or a session."""

import asyncio
import contextlib
import functools
import logging
import math
import random
from collections.abc import Callable
from typing import TYPE_CHECKING, Self

from .._arguments import check_timeout
from .._clock import Instant, get_remaining, read_boot_time, read_clocks
from .._entry import decode_key, encode_key
from .._errors import Error, InvalidError, LeaseLostError
from .._native.call import Call
from ..api import protocol_pb2 as protocol
from ..api.request_pb2 import Request, Response

if TYPE_CHECKING:
    from ._caller import Caller

logger = logging.getLogger("epochkv")

RENEWALS_PER_TTL = 4
# Renewal times are rounded down to this fraction of the TTL, so that many leases share a write to each node.
_GRID_INTERVALS_PER_TTL = 16
# The margin covers clocks whose rates differ by 1%, and the latency of the signal that a handle has ended.
_VALID_FRACTION, _MARGIN_SECONDS = 0.99, 0.015
# A time daemon can slow the timers' clock by a tenth, so a deadline's timer fires early and is set again.
_DEADLINE_TIMER_FRACTION = 0.85
_TIMER_TOLERANCE_SECONDS = 0.002
_MAX_RETRY_DELAY_SECONDS = 0.5
_MAX_HOLDER_BYTES = 1024


class Lease:
    """A lease that renews itself until it is released or lost. An ended handle never becomes valid again.

    Leaving its `async with` block releases it, and raises LeaseLostError if it was lost inside the block.
    Any thread may call get_remaining, is_held and check_held.
    """

    def __init__(
        self, caller: "Caller", request: Request, grant: Response, send_time: Instant, session: "Lease | None"
    ) -> None:
        """grant is the success of a write that was first sent after send_time, and has started the lease's TTL."""
        self.key = decode_key(request.key)
        self.token: int = grant.token
        self.ttl: float = grant.ttl_ms / 1000
        self._key: bytes = request.key
        self._holder: bytes = grant.holder
        self._is_shared = bool(request.permit_count or grant.permit_count)
        self._is_resumed = request.operation == protocol.OPERATION_LEASE_RENEW
        self._cluster_id: int = request.cluster_id
        self._caller = caller
        self._session = session
        self._session_proof: int = grant.session_proof
        self._attached: dict[Lease, None] = {}
        self._send_time, self._validity = send_time, self.ttl * _VALID_FRACTION - _MARGIN_SECONDS
        # The first element ends the handle, and is None if the holder has ended it. A list needs no mutex.
        self._end_reasons: list[str | None] = []
        self._ended = asyncio.Event()
        self._has_begun_release = False
        self._loss_callbacks: list[Callable[[], object]] = []
        # This and _renewal_time are on the clock that counts suspends. Handles sets it.
        self._timer_time = math.inf
        self._renewal: Call | None = None
        # The first renewal has a random time, so that leases that began together do not stay in phase.
        self._renewal_time = self._round_time(send_time[0] + self.ttl / RENEWALS_PER_TTL * random.uniform(0.5, 1))
        caller.handles.add_lease(self)
        if session:
            session._attached[self] = None
        self._advance()

    def get_remaining(self) -> float:
        """Returns the seconds for which the holder may still rely on the lease, or 0 once the handle has ended."""
        remaining = self._session.get_remaining() if self._session else get_remaining(self._send_time, self._validity)
        if not self._end_reasons:
            if reason := self._caller.engine.closed_error:
                self._end_reasons.append(reason)
            elif remaining == 0:
                cause = "its session has ended" if self._session else "no renewal succeeded before the deadline"
                self._end_reasons.append(cause)
        return 0.0 if self._end_reasons else remaining

    def is_held(self) -> bool:
        """Reads the clocks, so the result is correct right after a pause or a suspend."""
        return self.get_remaining() > 0

    def check_held(self) -> None:
        """Raises LeaseLostError if the handle has ended."""
        if not self.is_held():
            raise LeaseLostError(f"lease {self.key!r} with token {self.token}: {self._end_reasons[0] or 'released'}")

    async def wait_until_ended(self, timeout: float | None = None) -> bool:
        """Waits up to timeout seconds for a loss, a release or a detach. Returns whether the handle has ended."""
        if self.is_held():
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout):
                    await self._ended.wait()
        return not self.is_held()

    def add_loss_callback(self, callback: Callable[[], object]) -> None:
        """Calls callback once, on the event loop, if the lease is lost. It must not block."""
        if not self._ended.is_set():
            self._loss_callbacks.append(callback)
        elif self._end_reasons[0] is not None:
            self._caller.engine.loop.call_soon(callback)

    async def set_value(self, value: bytes) -> None:
        """Replaces the lease's value, which an election's observers see."""
        self.check_held()
        request, send_time = self._build_request(protocol.OPERATION_LEASE_RENEW), read_clocks()
        request.value, request.has_value = value, True
        self._extend(send_time, await self._caller.write(request))

    def detach(self) -> None:
        """Ends the handle without a release. The lease lasts until its TTL, or else its session, ends."""
        self.get_remaining()
        self._end(None)

    async def release(self, *, timeout: float | None = None) -> None:
        """Ends the handle, and then the lease if it still exists. timeout defaults to the client's."""
        with contextlib.suppress(LeaseLostError):
            await self._give_up(self._build_request(protocol.OPERATION_LEASE_RELEASE), timeout)

    async def transfer(self, successor: str, *, timeout: float | None = None) -> None:
        """Ends the handle, and then passes the lease to the holder named successor, which must claim it."""
        request = self._build_request(protocol.OPERATION_LEASE_TRANSFER)
        request.holder = encode_key(successor)
        if self._is_shared or isinstance(self, Session) or not 0 < len(request.holder) <= _MAX_HOLDER_BYTES:
            raise InvalidError(
                f"a transfer needs an exclusive lease, and a successor of 1 to {_MAX_HOLDER_BYTES} bytes"
            )
        await self._give_up(request, timeout)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        if self.is_held() or self._caller.handles.orphans.needs_release(self):
            try:
                await self.release()
            except Error as error:
                logger.warning("lease %r will expire, because its release failed: %s", self.key, error)
        if exception_type is None and self._end_reasons[0] is not None:
            self.check_held()

    def _build_request(self, operation: protocol.Operation) -> Request:
        return Request(operation=operation, cluster_id=self._cluster_id, key=self._key, token=self.token)

    async def _give_up(self, request: Request, timeout: float | None) -> None:
        timeout = self._caller.timeout if timeout is None else check_timeout(timeout)
        was_held, self._has_begun_release = self.is_held(), True
        self._end_all_handles()
        try:
            with self._caller.handles.orphans.track_release([(self._key, self.token)]):
                await self._caller.write(request, timeout)
        except LeaseLostError as error:
            if was_held:
                self._end_reasons[0] = str(error)
            raise
        except BaseException:
            self._give_back_if_attached()
            raise

    def _give_back_if_attached(self) -> None:
        if self._session and self._session.is_held():  # No TTL would free the key.
            self._caller.engine.unresolved.give_back(self._key, self._cluster_id, 0, self.token)

    def _abandon(self) -> None:
        """Ends the handle, and releases the lease in the background."""
        self._end_all_handles()
        self._caller.engine.unresolved.give_back(self._key, self._cluster_id, 0, self.token)

    def _finish_interrupted_exit(self) -> None:
        """Leaves the lease of a handle that was detached, or has ended otherwise, before the exit of its block."""
        if self.is_held() or self._has_begun_release:
            self._abandon()

    def _end_all_handles(self) -> None:
        """Precedes a release. The client can have further handles of the lease, from resume_lease."""
        self.detach()
        self._caller.handles.end_token(self._key, self.token, "another handle of its client has released it")

    def _round_time(self, boot_time: float) -> float:
        interval, phase = self.ttl / _GRID_INTERVALS_PER_TTL, self._caller.handles.phase
        return (math.floor(boot_time / interval - phase) + phase) * interval

    def _advance(self) -> None:
        """Ends the handle or starts its renewal if that is due, and sets the timer for the next of those."""
        remaining = self.get_remaining()
        if remaining == 0:
            self._end(None)
        elif self._session is None:
            send_time = read_clocks()
            now = send_time[0] + _TIMER_TOLERANCE_SECONDS
            if self._renewal is None and now >= self._renewal_time:
                self._renewal_time = self._round_time(now + self.ttl / RENEWALS_PER_TTL)
                request = self._build_request(protocol.OPERATION_LEASE_RENEW)
                on_end = functools.partial(self._handle_renewal, send_time)
                self._renewal = self._caller.engine.start_renewal(request, remaining, on_end)
            check_time = send_time[0] + remaining * _DEADLINE_TIMER_FRACTION
            self._caller.handles.set_timer(
                self, self._renewal_time if now < self._renewal_time < check_time else check_time
            )

    def _handle_renewal(self, send_time: Instant, call: Call) -> None:
        self._renewal, future = None, call.future
        if error := future.exception():
            logger.debug("the renewal of lease %r failed: %s", self.key, error)
            delay = min(self.ttl / _GRID_INTERVALS_PER_TTL, _MAX_RETRY_DELAY_SECONDS)
            self._renewal_time = read_boot_time() + delay * random.uniform(0.5, 1)
        elif (response := future.result()).status == protocol.STATUS_OK:
            self._extend(call.restart_instant or send_time, response)
            if call.restart_instant or call.earlier_attempts or read_boot_time() > self._renewal_time:
                # The fleet's renewals have waited for the same event, so each client takes its own phase again.
                delay = self.ttl / RENEWALS_PER_TTL * (0.5 + self._caller.handles.phase)
                self._renewal_time = self._round_time(self._send_time[0] + delay)
        elif response.status in (protocol.STATUS_LEASE_LOST, protocol.STATUS_NOT_FOUND):
            self._end("it has expired or been revoked")
        if self._timer_time != self._renewal_time:
            self._advance()

    def _extend(self, send_time: Instant, renewal: Response) -> None:
        if renewal.ttl_ms == 0:
            self._end("the lease had ended when its renewal was answered")
        elif self.is_held() and send_time > self._send_time:
            self._send_time = send_time

    def _end(self, reason: str | None) -> None:
        """Runs on the event loop. reason is None if the holder ends the handle, and counts only if it is the first."""
        if self._ended.is_set():
            return
        self._end_reasons.append(reason)
        self._ended.set()
        self._caller.handles.remove_lease(self)
        if self._renewal:
            self._caller.engine.fail_call(self._renewal, LeaseLostError("the handle has ended"))
        if self._session:
            del self._session._attached[self]
        for lease in list(self._attached):
            lease._end(f"its session has ended: {self._end_reasons[0] or 'closed'}")
        for callback in self._loss_callbacks:
            self.add_loss_callback(callback)
        self._loss_callbacks.clear()


class Session(Lease):
    """A lease with which any number of attached leases and keys end. Those need no renewals."""

    async def close(self) -> None:
        """Ends the attached handles, and then releases the session. Its keys are free shortly afterwards."""
        await self.release()
