"""The client's public calls."""

import copy
import math
import re
from collections.abc import AsyncIterator, Sequence
from typing import Self

from .._arguments import DEFAULT_TTL_SECONDS, attach_session, check_timeout, encode_holder, encode_ttl
from .._entry import BulkResult, Entry, Listing, decode_entry, decode_key, decode_record, encode_key
from .._errors import InvalidError, LeaseHeldError, reject_empty, require_arguments
from .._lease_info import LeaseHistory, LeaseInfo, LeaseState, decode_history_event, decode_lease_info
from .._native.engine import Engine
from .._tls import Credentials
from .._transaction import CommitResult, Transaction
from ..api import protocol_pb2 as protocol
from ..api import request_pb2
from ..api.request_pb2 import Request
from ._acquisition import Acquisition
from ._bulk import remove_listed_keys
from ._cache import Cache
from ._caller import Caller
from ._handles import Handles
from ._lease import Lease, Session
from ._listing import Lister
from ._watch import LeaderObserver, Watch, start_watch

# A longer wait is unlimited, because a request's timeout_ms has 32 bits.
_MAX_WAIT_SECONDS = 40 * 24 * 3600
_READER_PERMIT_COUNT = 2**32 - 1
_RELEASES = (protocol.OPERATION_DELETE, protocol.OPERATION_LEASE_TRANSFER)
_OWN_RELEASE = "its own client has sent a release with its token"


class Client:
    """A client of one cluster, for the event loop of its first call. All durations are in seconds.

    endpoints are the native or HTTP addresses of any nodes, as a sequence or separated by commas.
    timeout limits each call, retries included.
    cluster_id names the cluster, as `epochkv status` prints it. By default the first node that answers names it.
    A node of any other cluster counts as unreachable, unless a restore has declared that cluster the successor.
    With endpoints_only the client dials no other address, and an endpoint forwards each request to its owner.
    """

    def __init__(
        self,
        endpoints: str | Sequence[str],
        *,
        tls: Credentials | None = None,
        timeout: float = 15.0,
        cluster_id: str | None = None,
        endpoints_only: bool = False,
    ) -> None:
        addresses = [address.strip() for address in (endpoints.split(",") if isinstance(endpoints, str) else endpoints)]
        if not addresses or not all(map(_is_address, addresses)):
            raise InvalidError(f"endpoints is {endpoints!r}: expected one or more HOST:PORT")
        if not (
            cluster_id is None
            or (isinstance(cluster_id, str) and re.fullmatch(r"(?!0+$)[0-9a-fA-F]{1,16}", cluster_id))
        ):
            raise InvalidError(f"cluster_id is {cluster_id!r}: expected 1 to 16 hexadecimal digits, not all 0")
        if not isinstance(tls, Credentials | None):
            raise InvalidError(f"tls is {tls!r}: expected the result of load_tls")
        self._engine = Engine(addresses, tls, int(cluster_id or "0", 16), endpoints_only)
        self._caller = Caller(self._engine, Handles(self._engine), check_timeout(timeout))

    @property
    def cluster_id(self) -> str | None:
        """The ID of the client's cluster, or None until a node has named it."""
        cluster_id = self._engine.router.cluster_id
        return f"{cluster_id:016x}" if cluster_id else None

    def with_timeout(self, timeout: float) -> Self:
        """Returns a view of the client whose calls have timeout. It shares everything else, and close ends both."""
        if timeout == self._caller.timeout:
            return self
        view = copy.copy(self)
        view._caller = Caller(self._engine, self._caller.handles, check_timeout(timeout))
        return view

    async def close(self) -> None:
        """Ends all calls and handles. Unreleased leases expire after their TTL."""
        try:
            await self._engine.close()
        finally:
            self._caller.handles.end_all("the client is closed")

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def get(self, key: str) -> Entry | None:
        """Returns the entry of a key or a lease, or None if key is absent. The read is linearizable."""
        request = Request(operation=protocol.OPERATION_GET, key=encode_key(key))
        response = await self._caller.read_key(request, self._caller.timeout)
        return None if response is None else decode_entry(key, response)

    async def put(
        self,
        key: str,
        value: bytes,
        *,
        if_version: int | None = None,
        if_absent: bool = False,
        token: int | None = None,
        idempotency_key: str | None = None,
        session: Session | None = None,
    ) -> int:
        """Sets the value of key, and returns its new version. A lease's key needs token."""
        request = _build_write(protocol.OPERATION_PUT, key, if_version, token, idempotency_key)
        request.value, request.if_absent = value, if_absent
        if session is not None:
            attach_session(request, session)
        version: int = (await self._caller.write_in_sessions(request, [] if session is None else [session])).version
        self._caller.handles.observe_state(request.key, version, token or 0)
        return version

    async def delete(
        self, key: str, *, if_version: int | None = None, token: int | None = None, idempotency_key: str | None = None
    ) -> int:
        """Removes key and returns the version of the removal, or raises NotFoundError."""
        request = _build_write(protocol.OPERATION_DELETE, key, if_version, token, idempotency_key)
        if token is None:
            return await self._remove_key(request)
        with self._caller.handles.track_release([(request.key, token)], _OWN_RELEASE):
            return await self._remove_key(request)

    async def delete_prefix(self, prefix: str, *, allow_empty_prefix: bool = False) -> BulkResult:
        """Removes the plain keys that start with prefix, and leaves the leases. It is not atomic."""
        if not prefix and not allow_empty_prefix:
            raise InvalidError("the empty prefix needs allow_empty_prefix")

        async def delete_record(record: protocol.Record) -> None:
            if record.token or record.holder_count:
                raise LeaseHeldError
            await self._remove_key(Request(operation=protocol.OPERATION_DELETE, key=record.key))

        return await remove_listed_keys(self._caller, Request(key=encode_key(prefix), keys_only=True), delete_record)

    async def reset_fence(self, key: str) -> None:
        """Removes the fence of key, which then accepts any token, or raises NotFoundError."""
        await self._caller.write(Request(operation=protocol.OPERATION_FENCE_RESET, key=encode_key(key)))

    async def commit(self, transaction: Transaction, *, idempotency_key: str | None = None) -> CommitResult:
        """Applies the operations of transaction atomically if all its conditions hold."""
        reject_empty(idempotency_key=idempotency_key)
        (request, is_write), handles = transaction._build_request(), self._caller.handles
        operations = request.transaction.operations
        if is_write:
            request.idempotency_key = encode_key(idempotency_key or "")
            lease_ids = [(write.key, write.token) for write in operations if write.operation in _RELEASES]
            with handles.track_release(lease_ids, _OWN_RELEASE):
                response = await self._caller.write_in_sessions(request, transaction._sessions)
        else:
            response = await self._caller.read(request)
        # A write's outcome can be a replay, which shows the keys as they were at its own version.
        version = response.version if is_write else response.commit_version
        for condition in request.transaction.conditions:
            if condition.absent:
                handles.observe_absence(condition.key, version)
            elif condition.token:
                handles.observe_state(condition.key, condition.token, condition.token)
        results = []
        for operation, record in zip(operations, response.records, strict=True):
            token = operation.token if operation.operation == protocol.OPERATION_PUT else record.token
            handles.observe_state(operation.key, version, token)
            results.append(decode_entry(decode_key(operation.key), record))
        return CommitResult(response.version, results)

    async def list_prefix(self, prefix: str, *, keys_only: bool = False) -> Listing:
        """Returns all entries whose keys start with prefix. The client's timeout applies to each page."""
        lister = Lister(self._caller, Request(key=encode_key(prefix), keys_only=keys_only))
        entries = [decode_record(record) async for page in lister.iterate_pages() for record in page]
        return Listing(entries, lister.encode_cursor())

    async def watch(
        self, key: str, *, prefix: bool = False, skip_renewals: bool = False, cursor: str | None = None
    ) -> Watch:
        """Returns a started watch of key, or of the prefix key. It reports the changes after cursor, or from now on."""
        reject_empty(cursor=cursor)
        caller, encoded_key = self._caller, encode_key(key)
        return await start_watch(
            caller, encoded_key, is_prefix=prefix, skip_renewals=skip_renewals, cursor=cursor, timeout=caller.timeout
        )

    async def cache_prefix(self, prefix: str, *, skip_renewals: bool = False) -> Cache:
        """Returns a filled cache of prefix. With skip_renewals, renewals update no lease's version or value in it."""
        return Cache(
            self._engine,
            await self.list_prefix(prefix),
            lambda: self.list_prefix(prefix),
            lambda cursor: self.watch(prefix, prefix=True, skip_renewals=skip_renewals, cursor=cursor),
        )

    async def acquire_lease(
        self,
        key: str,
        *,
        holder: str | None = None,
        ttl: float = DEFAULT_TTL_SECONDS,
        value: bytes = b"",
        session: Session | None = None,
        permits: int | None = None,
        shared: bool = False,
    ) -> Lease:
        """Acquires the lease of key without waiting, or raises LeaseHeldError. holder defaults to HOSTNAME-PID.

        A lease in session needs no renewals, and ends with it. Up to permits holders share the key, or any number
        of them with shared.
        """
        request = _build_acquisition(protocol.OPERATION_LEASE_ACQUIRE, key, holder, ttl, value, permits, shared)
        return await Acquisition(self._caller, request, session, self._caller.timeout).acquire_lease()

    async def lock(
        self,
        key: str,
        *,
        holder: str | None = None,
        ttl: float = DEFAULT_TTL_SECONDS,
        value: bytes = b"",
        timeout: float | None = None,
        session: Session | None = None,
        permits: int | None = None,
        shared: bool = False,
    ) -> Lease:
        """Like acquire_lease, but waits in first-come order. Raises UnavailableError after timeout seconds."""
        request = _build_acquisition(protocol.OPERATION_LOCK_ENQUEUE, key, holder, ttl, value, permits, shared)
        return await Acquisition(self._caller, request, session, _check_wait(timeout)).wait_for_lock()

    async def open_session(
        self, key: str, *, holder: str | None = None, ttl: float = DEFAULT_TTL_SECONDS, value: bytes = b""
    ) -> Session:
        """Acquires the lease of key as a session, or raises LeaseHeldError."""
        request = _build_acquisition(protocol.OPERATION_LEASE_ACQUIRE, key, holder, ttl, value)
        request.is_session = True
        session = await Acquisition(self._caller, request, None, self._caller.timeout).acquire_lease()
        assert isinstance(session, Session)
        return session

    async def claim(
        self,
        key: str,
        *,
        holder: str | None = None,
        ttl: float = DEFAULT_TTL_SECONDS,
        timeout: float | None = None,
        session: Session | None = None,
    ) -> Lease:
        """Waits until a transfer has passed the lease of key to holder, and takes it.

        Raises NotFoundError if the key is or becomes free, and UnavailableError after timeout seconds.
        """
        request = _build_acquisition(protocol.OPERATION_LEASE_CLAIM, key, holder, ttl, b"")
        return await Acquisition(self._caller, request, session, _check_wait(timeout)).wait_for_transfer()

    async def resume_lease(self, key: str, token: int, *, session: Session | None = None) -> Lease:
        """Renews the lease with token, as from a transaction, and returns its handle. session must be the lease's."""
        require_arguments(token=token)
        request = _build_write(protocol.OPERATION_LEASE_RENEW, key, None, token, None)
        return await Acquisition(self._caller, request, session, self._caller.timeout).resume_lease()

    async def campaign(
        self,
        key: str,
        value: bytes,
        *,
        holder: str | None = None,
        ttl: float = DEFAULT_TTL_SECONDS,
        timeout: float | None = None,
        session: Session | None = None,
    ) -> Lease:
        """Waits to lead the election key, and publishes value to its observers."""
        return await self.lock(key, holder=holder, ttl=ttl, value=value, timeout=timeout, session=session)

    async def get_leader(self, key: str) -> Entry | None:
        """Returns the entry of the election's leader, or None if it has none."""
        entry = await self.get(key)
        return entry if entry and entry.token else None

    def observe_leader(self, key: str) -> LeaderObserver:
        """Reports the current leader, and then each change of the leader or its value."""
        return LeaderObserver(self._caller, encode_key(key))

    async def revoke_lease(self, key: str, *, immediate: bool = False) -> int:
        """Ends a lease without its token, and returns the version of the removal. It needs the administrator role.

        The key is free when the lease would have expired or its holder releases it. immediate frees it at once, and
        states that the holder is dead.
        """
        request = Request(operation=protocol.OPERATION_LEASE_REVOKE, key=encode_key(key), is_immediate=immediate)
        return await self._remove_key(request)

    async def revoke_leases(self, holder: str, *, prefix: str = "", immediate: bool = False) -> int:
        """Revokes each lease of holder whose key starts with prefix, and returns their number. It is not atomic."""
        require_arguments(holder=holder)

        async def revoke_record(record: protocol.Record) -> None:
            request = Request(operation=protocol.OPERATION_LEASE_REVOKE, key=record.key, token=record.token)
            request.is_immediate = immediate
            lease_ids = [(record.key, record.token)] if immediate or not record.session_key else []
            with self._caller.handles.track_release(lease_ids, "its own client has revoked it"):
                await self._remove_key(request)

        filters = Request(key=encode_key(prefix), holder=encode_key(holder), keys_only=True, with_holders=True)
        filters.list_kind = request_pb2.LIST_KIND_LEASES
        return (await remove_listed_keys(self._caller, filters, revoke_record)).removed_count

    async def get_lease(self, key: str) -> LeaseInfo | None:
        """Returns the lease of key with its remaining time and age, or None if key is not a lease."""
        request = Request(operation=protocol.OPERATION_GET, key=encode_key(key), with_lease_times=True)
        response = await self._caller.read_key(request, self._caller.timeout)
        if response is None or not (response.token or response.holder_count):
            return None
        return decode_lease_info(decode_entry(key, response), response.lease_times)

    def list_leases(
        self, prefix: str = "", *, holder: str | None = None, sessions_only: bool = False
    ) -> AsyncIterator[LeaseInfo]:
        """Yields the leases whose keys start with prefix, or only those of holder, in key order."""
        reject_empty(holder=holder)
        kind = request_pb2.LIST_KIND_SESSIONS if sessions_only else request_pb2.LIST_KIND_LEASES
        lister = Lister(self._caller, Request(key=encode_key(prefix), holder=encode_key(holder or ""), list_kind=kind))
        return (
            decode_lease_info(decode_record(record), record.lease_times)
            async for page in lister.iterate_pages()
            for record in page
        )

    async def list_attached(self, session_key: str, prefix: str = "") -> list[Entry]:
        """Returns the keys under prefix that end with the session of session_key. It examines every key there."""
        filters = Request(key=encode_key(prefix), session_key=encode_key(session_key))
        filters.list_kind = request_pb2.LIST_KIND_ATTACHED
        return [
            decode_record(record) async for page in Lister(self._caller, filters).iterate_pages() for record in page
        ]

    async def get_lease_history(self, key: str) -> LeaseHistory:
        """Returns the recent leases of key, and why each ended."""
        request = Request(operation=protocol.OPERATION_LEASE_HISTORY, key=encode_key(key))
        response = await self._caller.read(request)
        leases = list(map(decode_history_event, response.events))
        self._caller.handles.observe_events(response.events)
        if all(lease.state != LeaseState.HELD for lease in leases):
            self._caller.handles.observe_absence(request.key, response.commit_version)
        return LeaseHistory(leases, is_complete=not response.has_more)

    async def _remove_key(self, request: Request) -> int:
        version: int = (await self._caller.write(request)).version
        self._caller.handles.observe_state(request.key, version, 0)
        return version


def _is_address(address: str) -> bool:
    parts = re.fullmatch(r"[^/\s]+:(\d+)", address)
    return parts is not None and int(parts[1]) < 1 << 16


def _build_write(
    operation: protocol.Operation, key: str, if_version: int | None, token: int | None, idempotency_key: str | None
) -> Request:
    request = Request(operation=operation, key=encode_key(key))
    if not (if_version is None and token is None and idempotency_key is None):
        reject_empty(if_version=if_version, token=token, idempotency_key=idempotency_key)
        request.if_version, request.token = if_version or 0, token or 0
        request.idempotency_key = encode_key(idempotency_key or "")
    return request


def _build_acquisition(
    operation: protocol.Operation,
    key: str,
    holder: str | None,
    ttl: float,
    value: bytes,
    permits: int | None = None,
    shared: bool = False,
) -> Request:
    if permits is not None and (shared or not 0 < permits < _READER_PERMIT_COUNT):
        raise InvalidError(f"permits is {permits}: expected 1 to {_READER_PERMIT_COUNT - 1}, and no shared")
    request = Request(operation=operation, key=encode_key(key), holder=encode_holder(holder), value=value)
    request.ttl_ms, request.permit_count = encode_ttl(ttl), _READER_PERMIT_COUNT if shared else permits or 0
    return request


def _check_wait(timeout: float | None) -> float:
    if timeout is not None and not timeout > 0:
        raise InvalidError(f"timeout is {timeout}: expected a positive number or None")
    return math.inf if timeout is None or timeout > _MAX_WAIT_SECONDS else timeout
