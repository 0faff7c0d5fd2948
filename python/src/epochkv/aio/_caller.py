"""Calls as the client's parts see them: an outcome ends the handles whose loss it shows, and a failure raises."""

import asyncio
import contextlib
from collections.abc import Sequence

from .. import _errors
from .._arguments import SessionHandle
from .._entry import decode_entry, decode_key
from .._errors import Error
from .._native.call import list_keys
from .._native.engine import Engine
from ..api import protocol_pb2 as protocol
from ..api.request_pb2 import Request, Response
from ._handles import Handles

_VERIFICATION_SECONDS = 5.0
# With a session's proof and token, it is the request ID of a RESOLVE that is final for the writes in that session.
_ENDED_SESSION_CLIENT_ID = 0xFFFFFFFF << 32
_FAILURES: dict[int, tuple[type[Error], str]] = {
    protocol.STATUS_NOT_FOUND: (_errors.NotFoundError, "not found"),
    protocol.STATUS_CONDITION_FAILED: (_errors.ConditionFailedError, "a condition is false"),
    protocol.STATUS_LEASE_HELD: (_errors.LeaseHeldError, "the lease is held"),
    protocol.STATUS_LEASE_LOST: (_errors.LeaseLostError, "the lease has ended"),
    protocol.STATUS_NEVER_APPLIED: (_errors.UnavailableError, "the write has been resolved as never applied"),
    protocol.STATUS_QUOTA_EXCEEDED: (_errors.QuotaExceededError, "a quota is exceeded"),
    protocol.STATUS_HISTORY_LOST: (_errors.HistoryLostError, "the history is lost"),
}


class Caller:
    def __init__(self, engine: Engine, handles: Handles, timeout: float) -> None:
        self.engine = engine
        self.timeout = timeout
        self.handles = handles

    async def read(self, request: Request, timeout: float | None = None, partition: int = 0) -> Response:
        """Returns a success. timeout defaults to the client's."""
        response = await self.engine.execute(request, timeout or self.timeout, partition=partition)
        if response.status != protocol.STATUS_OK:
            await self._raise_failure(request, response)
        return response

    async def read_key(self, request: Request, timeout: float) -> Response | None:
        """Returns the success of a GET, or None if its key is absent."""
        response = await self.engine.execute(request, timeout)
        if response.status == protocol.STATUS_OK:
            if self.handles.leases:
                self.handles.observe_state(request.key, response.version, response.token)
            return response
        self.handles.observe_absence(request.key, response.commit_version)
        return None

    async def write(self, request: Request, timeout: float | None = None) -> Response:
        """Like read, for a write."""
        response = await self.engine.execute(request, timeout or self.timeout, is_write=True)
        if response.status != protocol.STATUS_OK:
            await self._raise_failure(request, response)
        return response

    async def write_in_sessions(self, request: Request, sessions: Sequence[SessionHandle]) -> Response:
        """Like write. If a session has ended, it applies nothing, but an idempotency key still gets its outcome."""
        try:
            for session in sessions:
                session.check_held()
        except _errors.LeaseLostError:
            if not request.idempotency_key or not (keys := list_keys(request)):
                raise
            resolution = Request(
                operation=protocol.OPERATION_RESOLVE, key=keys[0], idempotency_key=request.idempotency_key
            )
            resolution.client_id, resolution.sequence = _ENDED_SESSION_CLIENT_ID | session._session_proof, session.token
            outcome = await self.engine.execute(resolution, self.timeout, is_write=True)
            if outcome.status == protocol.STATUS_NEVER_APPLIED:
                raise
            if outcome.status == protocol.STATUS_QUOTA_EXCEEDED:  # A repetition would be evaluated again.
                await self._raise_failure(request, outcome)
            request.cluster_id = resolution.cluster_id
        return await self.write(request)

    async def _raise_failure(self, request: Request, response: Response) -> None:
        status, transaction, key = response.status, request.transaction, request.key
        failed_condition = None
        if (
            status == protocol.STATUS_CONDITION_FAILED
            and transaction.conditions
            and not response.failed_operation_number
        ):
            failed_condition = response.failed_condition
            key = transaction.conditions[failed_condition].key
        elif response.failed_operation_number:
            key = transaction.operations[response.failed_operation_number - 1].key
        error_type, description = _FAILURES[status]
        holder = (
            f" by {decode_key(response.holder)!r}" if status == protocol.STATUS_LEASE_HELD and response.token else ""
        )
        error = error_type(f"key {decode_key(key)[:200]!r}: {response.message or description + holder}")
        error.failed_condition = failed_condition
        error.is_lease_lost = status == protocol.STATUS_LEASE_LOST or bool(response.failed_token_conditions)
        if response.version:
            error.current = decode_entry(decode_key(key), response)
        if self.handles.leases and status != protocol.STATUS_HISTORY_LOST:
            await self._end_lost_handles(request, response, key, str(error))
        raise error

    async def _end_lost_handles(self, request: Request, failure: Response, failed_key: bytes, reason: str) -> None:
        """Reads the keys whose handles failure neither confirms nor ends. It can be a replay, and names one key."""
        handles, conditions = self.handles, request.transaction.conditions
        for index in failure.failed_token_conditions:
            handles.end_token(conditions[index].key, conditions[index].token, reason)
        if failure.status == protocol.STATUS_LEASE_LOST:
            handles.end_token(request.key, request.token, reason)
        elif failure.version:
            handles.observe_state(failed_key, failure.version, failure.token)
        fenced_keys = [condition.fence.lease_key for condition in conditions]

        async def verify_key(key: bytes) -> None:
            with contextlib.suppress(Error):  # The handle then ends at its next renewal or its deadline.
                get = Request(operation=protocol.OPERATION_GET, key=key, keys_only=True)
                await self.read_key(get, min(self.timeout, _VERIFICATION_SECONDS))

        suspects = {key for key in (*list_keys(request), *fenced_keys) if key in handles.leases}
        if failure.version and failure.status != protocol.STATUS_LEASE_LOST and not request.idempotency_key:
            suspects.discard(failed_key)
        await asyncio.gather(*map(verify_key, suspects))
