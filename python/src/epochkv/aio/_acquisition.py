"""The steps from a request for a lease to its handle."""

import asyncio
import contextlib
import math
from typing import Any

from .._arguments import attach_session
from .._clock import Instant, get_remaining, read_boot_time, read_clocks
from .._entry import decode_entry, decode_key
from .._errors import (
    ClosedError,
    Error,
    HistoryLostError,
    InvalidError,
    LeaseHeldError,
    LeaseLostError,
    OutcomeUnknownError,
    OverloadedError,
    UnavailableError,
)
from ..api import protocol_pb2 as protocol
from ..api.request_pb2 import Request, Response
from ._caller import Caller
from ._lease import RENEWALS_PER_TTL, Lease, Session
from ._watch import start_watch

_LONG_POLL_SECONDS = 2.0
_WITHDRAWAL_SECONDS = 0.5
# A claim checks its session at least this often.
_MAX_TRANSFER_WAIT_SECONDS = 10.0
# An acquisition fails once that many of its writes, and that many seconds in all, have each used half of the TTL.
_MAX_SLOW_WRITE_COUNT, _MAX_SLOW_WRITE_SECONDS = 4, 15.0


class Acquisition:
    """Gives back its ticket or its token in the background if its caller does not get the handle."""

    def __init__(self, caller: Caller, request: Request, session: Session | None, timeout: float) -> None:
        self._caller = caller
        self._template = self._request = request
        self._session = session
        if session is not None and request.operation != protocol.OPERATION_LEASE_RENEW:
            attach_session(request, session)
            session.check_held()
        if session is not None and session._caller.engine is not caller.engine:
            raise InvalidError(f"session {session.key!r} belongs to another client")
        self._start_time, self._timeout = read_clocks(), timeout
        self._ticket = self._token = 0
        self._slow_write_count, self._slow_write_seconds = 0, 0.0

    async def acquire_lease(self) -> Lease:
        """Sends the request once. A waiter that has expired raises LeaseLostError."""
        request, send_time = Request(), read_clocks()
        request.CopyFrom(self._template)
        self._request = request
        try:
            grant = await self._caller.write(request, self._get_timeout())
            self._ticket, self._token = grant.ticket, grant.token
            if grant.token == 0:
                self._token = await self._wait_for_grant(send_time[0])
                send_time, grant = await self._renew_grant()
            return await self._start_lease(send_time, grant)
        except BaseException as error:
            has_ended = isinstance(error, LeaseLostError) and error.is_lease_lost
            if self._ticket | self._token and not has_ended and request.operation != protocol.OPERATION_LEASE_RENEW:
                self._caller.engine.unresolved.give_back(request.key, request.cluster_id, self._ticket, self._token)
            self._ticket = self._token = 0
            raise

    async def resume_lease(self) -> Lease:
        """Returns no handle while a release of its token can still apply."""
        key, orphans = self._template.key, self._caller.handles.orphans
        with orphans.track_resumption(key, self._template.token) as resumption:
            while True:
                try:
                    async with asyncio.timeout(self._get_timeout()):
                        await orphans.wait_for_releases(key, resumption)
                except TimeoutError:
                    message = f"a release of lease {decode_key(key)!r} is still unfinished after {self._timeout:g} s"
                    raise UnavailableError(message) from None
                # Unlike a renewal, a read also follows the cancellation of a ticket, which can free the lease.
                get = Request(operation=protocol.OPERATION_GET, key=key)
                await self._caller.engine.wait_for_earlier_writes(get, self._get_timeout(), is_write=False)
                lease = await self.acquire_lease()
                if not resumption.has_concurrent_release:
                    return lease
                lease.detach()

    async def wait_for_lock(self) -> Lease:
        """Joins the queue again whenever its waiter or its grant has expired. No outcome stays unknown."""
        engine, template = self._caller.engine, self._template
        while True:
            try:
                return await self.acquire_lease()
            except (LeaseLostError, OutcomeUnknownError, UnavailableError, OverloadedError) as error:
                if engine.closed_error:
                    raise ClosedError(engine.closed_error) from error
                if self._session:
                    self._session.check_held()
                if self._is_ttl_too_short():
                    raise UnavailableError(str(error)) from error
                if get_remaining(self._start_time, self._timeout) == 0:
                    await engine.unresolved.wait_for_writes(template, _WITHDRAWAL_SECONDS, is_write=False)
                    message = f"lock {decode_key(template.key)!r}: no grant within {self._timeout:g} s"
                    raise UnavailableError(f"{message}: {error}") from error
            await asyncio.sleep(0.05)

    async def wait_for_transfer(self) -> Lease:
        """Repeats the claim after each change of the key."""
        caller, key = self._caller, self._template.key
        while True:
            watch = await start_watch(
                caller, key, is_prefix=False, skip_renewals=True, cursor=None, timeout=self._get_timeout()
            )
            with contextlib.closing(watch), contextlib.suppress(HistoryLostError, TimeoutError):
                while True:
                    with contextlib.suppress(LeaseHeldError):
                        return await self.acquire_lease()
                    async with asyncio.timeout(min(self._get_timeout(), _MAX_TRANSFER_WAIT_SECONDS)):
                        await anext(watch)

    def _get_timeout(self) -> float:
        if self._session:
            self._session.check_held()
        if (remaining := get_remaining(self._start_time, self._timeout)) == 0:
            raise UnavailableError(f"the key is still held after {self._timeout:g} s")
        return remaining

    def _is_ttl_too_short(self) -> bool:
        return self._slow_write_count >= _MAX_SLOW_WRITE_COUNT and self._slow_write_seconds >= _MAX_SLOW_WRITE_SECONDS

    def _build_request(self, operation: protocol.Operation, **fields: Any) -> Request:
        return Request(operation=operation, cluster_id=self._request.cluster_id, key=self._request.key, **fields)

    async def _wait_for_grant(self, refresh_time: float) -> int:
        period = self._request.ttl_ms / 1000 / RENEWALS_PER_TTL
        while True:
            wait = min(refresh_time + period - read_boot_time(), _LONG_POLL_SECONDS)
            request = self._build_request(protocol.OPERATION_LOCK_WAIT, ticket=self._ticket)
            request.wait_ms = math.ceil(max(wait, 0) * 1000)
            if token := (await self._caller.read(request, self._get_timeout())).token:
                return int(token)
            if wait < _LONG_POLL_SECONDS:
                refresh_time = read_boot_time()
                await self._restart_ttl(protocol.OPERATION_LOCK_REFRESH, ticket=self._ticket)

    async def _restart_ttl(self, operation: protocol.Operation, **fields: Any) -> Response:
        """Repeats the write if its outcome has expired."""
        while True:
            try:
                return await self._caller.write(self._build_request(operation, **fields), self._get_timeout())
            except OutcomeUnknownError:
                if get_remaining(self._start_time, self._timeout) == 0:
                    raise

    async def _renew_grant(self) -> tuple[Instant, Response]:
        return read_clocks(), await self._restart_ttl(protocol.OPERATION_LEASE_RENEW, token=self._token)

    async def _start_lease(self, send_time: Instant, grant: Response) -> Lease:
        """Returns a handle with at least half its TTL left."""
        request, caller, session = self._request, self._caller, self._session
        try:
            while grant.ttl_ms and session is None and get_remaining(send_time, grant.ttl_ms / 1000 / 2) == 0:
                self._slow_write_count += 1
                self._slow_write_seconds += read_boot_time() - send_time[0]
                if self._is_ttl_too_short():
                    raise UnavailableError(
                        f"the TTL of {grant.ttl_ms} ms is too short for this cluster: "
                        f"{self._slow_write_count} writes have each taken over half of it"
                    )
                send_time, grant = await self._renew_grant()
            if grant.ttl_ms == 0:
                raise LeaseLostError("it has ended before the answer")
            if session:
                session.check_held()
            if caller.engine.closed_error or request.cluster_id != caller.engine.router.cluster_id:
                raise LeaseLostError("the client has left its cluster")
        except Error as cause:
            lost = LeaseLostError(f"lease {decode_key(request.key)!r} was granted, but is unusable: {cause}")
            lost.current = decode_entry(decode_key(request.key), grant)
            raise lost from cause
        actual_session = decode_key(grant.session_key), grant.session_token
        expected_session = (session.key, session.token) if session else ("", 0)
        if request.operation == protocol.OPERATION_LEASE_RENEW and actual_session != expected_session:
            raise InvalidError(f"the lease's session has key and token {actual_session}, expected {expected_session}")
        lease = (Session if request.is_session or grant.is_session else Lease)(
            caller, request, grant, send_time, session
        )
        caller.handles.observe_grant(lease)
        return lease
