"""The blocking client."""

import copy
from collections.abc import Awaitable, Callable, Iterator, Sequence
from typing import Self, TypeVar

from .. import aio
from .._arguments import DEFAULT_TTL_SECONDS, check_timeout
from .._entry import BulkResult, Entry, Listing
from .._errors import InvalidError
from .._lease_info import LeaseHistory, LeaseInfo
from .._tls import Credentials
from .._transaction import CommitResult, Transaction
from .handles import Cache, LeaderObserver, Lease, Session, Watch
from .threads import CallbackThread, LoopThread, get_loop_thread, inherited_objects

Result = TypeVar("Result")
Handle = TypeVar("Handle")
AnyLease = TypeVar("AnyLease", bound=Lease)

_LEASE_BATCH_SIZE = 1000


class _Core:
    """The parts of a client that belong to one process."""

    def __init__(self, client: aio.Client) -> None:
        self.client = client
        self.loop: LoopThread = get_loop_thread()
        self.callbacks = CallbackThread()
        self.is_closed = False
        # The core that replaces this one in a forked child, by the child's loop.
        self.successors: dict[LoopThread, _Core] = {}


class Client:
    """A thread-safe client of one cluster. Its arguments and methods are those of epochkv.aio.Client, but block.

    In a forked child it opens its own connections, and the parent's handles, watches and caches have ended.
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
        addresses = endpoints if isinstance(endpoints, str) else list(endpoints)

        def create_core(cluster_id: str | None) -> _Core:
            return _Core(
                aio.Client(addresses, tls=tls, timeout=timeout, cluster_id=cluster_id, endpoints_only=endpoints_only)
            )

        self._create_core = create_core
        self._core = create_core(cluster_id)
        self._timeout = timeout

    @property
    def cluster_id(self) -> str | None:
        """The ID of the client's cluster, or None until a node has named it."""
        return self._get_core().client.cluster_id

    def with_timeout(self, timeout: float) -> Self:
        """Returns a view of the client whose calls have timeout. It shares everything else, and close ends both."""
        view = copy.copy(self)
        view._timeout = check_timeout(timeout)
        return view

    def close(self) -> None:
        """Ends all calls and handles. Unreleased leases expire after their TTL."""
        core = self._get_core()
        core.is_closed = True
        if not core.loop.is_inherited:
            core.loop.run_cleanup(core.client.close)
            core.callbacks.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def get(self, key: str) -> Entry | None:
        """Returns the entry of a key or a lease, or None if key is absent. The read is linearizable."""
        return self._run(lambda client: client.get(key))

    def put(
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
        return self._run(
            lambda client: client.put(
                key,
                value,
                if_version=if_version,
                if_absent=if_absent,
                token=token,
                idempotency_key=idempotency_key,
                session=_unwrap(session),
            )
        )

    def delete(
        self, key: str, *, if_version: int | None = None, token: int | None = None, idempotency_key: str | None = None
    ) -> int:
        """Removes key and returns the version of the removal, or raises NotFoundError."""
        return self._run(
            lambda client: client.delete(key, if_version=if_version, token=token, idempotency_key=idempotency_key)
        )

    def delete_prefix(self, prefix: str, *, allow_empty_prefix: bool = False) -> BulkResult:
        """Removes the plain keys that start with prefix, and leaves the leases. It is not atomic."""
        return self._run(lambda client: client.delete_prefix(prefix, allow_empty_prefix=allow_empty_prefix))

    def reset_fence(self, key: str) -> None:
        """Removes the fence of key, which then accepts any token, or raises NotFoundError."""
        self._run(lambda client: client.reset_fence(key))

    def commit(self, transaction: Transaction, *, idempotency_key: str | None = None) -> CommitResult:
        """Applies the operations of transaction atomically if all its conditions hold."""
        return self._run(lambda client: client.commit(transaction, idempotency_key=idempotency_key))

    def list_prefix(self, prefix: str, *, keys_only: bool = False) -> Listing:
        """Returns all entries whose keys start with prefix. The client's timeout applies to each page."""
        return self._run(lambda client: client.list_prefix(prefix, keys_only=keys_only))

    def watch(self, key: str, *, prefix: bool = False, skip_renewals: bool = False, cursor: str | None = None) -> Watch:
        """Returns a started watch of key, or of the prefix key. It reports the changes after cursor, or from now on."""
        return self._open(
            lambda client: client.watch(key, prefix=prefix, skip_renewals=skip_renewals, cursor=cursor),
            Watch,
            aio.Watch.close,
        )

    def cache_prefix(self, prefix: str, *, skip_renewals: bool = False) -> Cache:
        """Returns a filled cache of prefix. With skip_renewals, renewals update no lease's version or value in it."""
        return self._open(
            lambda client: client.cache_prefix(prefix, skip_renewals=skip_renewals), Cache, aio.Cache.close
        )

    def acquire_lease(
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
        """Acquires the lease of key without waiting, or raises LeaseHeldError. holder defaults to HOSTNAME-PID."""
        return self._acquire(
            Lease,
            lambda client: client.acquire_lease(
                key, holder=holder, ttl=ttl, value=value, session=_unwrap(session), permits=permits, shared=shared
            ),
        )

    def lock(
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
        return self._acquire(
            Lease,
            lambda client: client.lock(
                key,
                holder=holder,
                ttl=ttl,
                value=value,
                timeout=timeout,
                session=_unwrap(session),
                permits=permits,
                shared=shared,
            ),
        )

    def open_session(
        self, key: str, *, holder: str | None = None, ttl: float = DEFAULT_TTL_SECONDS, value: bytes = b""
    ) -> Session:
        """Acquires the lease of key as a session, or raises LeaseHeldError."""
        return self._acquire(Session, lambda client: client.open_session(key, holder=holder, ttl=ttl, value=value))

    def claim(
        self,
        key: str,
        *,
        holder: str | None = None,
        ttl: float = DEFAULT_TTL_SECONDS,
        timeout: float | None = None,
        session: Session | None = None,
    ) -> Lease:
        """Waits until a transfer has passed the lease of key to holder, and takes it."""
        return self._acquire(
            Lease, lambda client: client.claim(key, holder=holder, ttl=ttl, timeout=timeout, session=_unwrap(session))
        )

    def resume_lease(self, key: str, token: int, *, session: Session | None = None) -> Lease:
        """Renews the lease with token, as from a transaction, and returns its handle. session must be the lease's."""
        # The lease was the caller's before the call, and stays so after an interruption.
        return self._acquire(
            Lease, lambda client: client.resume_lease(key, token, session=_unwrap(session)), aio.Lease.detach
        )

    def campaign(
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
        return self._acquire(
            Lease,
            lambda client: client.campaign(
                key, value, holder=holder, ttl=ttl, timeout=timeout, session=_unwrap(session)
            ),
        )

    def get_leader(self, key: str) -> Entry | None:
        """Returns the entry of the election's leader, or None if it has none."""
        return self._run(lambda client: client.get_leader(key))

    def observe_leader(self, key: str) -> LeaderObserver:
        """Reports the current leader, and then each change of the leader or its value."""
        core = self._get_core()
        return LeaderObserver(core.client.observe_leader(key), core.loop)

    def revoke_lease(self, key: str, *, immediate: bool = False) -> int:
        """Ends a lease without its token, and returns the version of the removal. It needs the administrator role."""
        return self._run(lambda client: client.revoke_lease(key, immediate=immediate))

    def revoke_leases(self, holder: str, *, prefix: str = "", immediate: bool = False) -> int:
        """Revokes each lease of holder whose key starts with prefix, and returns their number. It is not atomic."""
        return self._run(lambda client: client.revoke_leases(holder, prefix=prefix, immediate=immediate))

    def get_lease(self, key: str) -> LeaseInfo | None:
        """Returns the lease of key with its remaining time and age, or None if key is not a lease."""
        return self._run(lambda client: client.get_lease(key))

    def list_leases(
        self, prefix: str = "", *, holder: str | None = None, sessions_only: bool = False
    ) -> Iterator[LeaseInfo]:
        """Yields the leases whose keys start with prefix, or only those of holder, in key order."""
        core = self._get_core()
        leases = core.client.with_timeout(self._timeout).list_leases(prefix, holder=holder, sessions_only=sessions_only)

        async def read_batch() -> list[LeaseInfo]:
            batch: list[LeaseInfo] = []
            while len(batch) < _LEASE_BATCH_SIZE and (lease := await anext(leases, None)):
                batch.append(lease)
            return batch

        while batch := core.loop.run(read_batch):
            yield from batch

    def list_attached(self, session_key: str, prefix: str = "") -> list[Entry]:
        """Returns the keys under prefix that end with the session of session_key. It examines every key there."""
        return self._run(lambda client: client.list_attached(session_key, prefix))

    def get_lease_history(self, key: str) -> LeaseHistory:
        """Returns the recent leases of key, and why each ended."""
        return self._run(lambda client: client.get_lease_history(key))

    def _get_core(self) -> _Core:
        while (core := self._core).loop.is_inherited and not core.is_closed:
            inherited_objects.append(core)
            # With setdefault, all threads and views agree on one core.
            self._core = core.successors.setdefault(get_loop_thread(), self._create_core(core.client.cluster_id))
        return core

    def _run(self, start: Callable[[aio.Client], Awaitable[Result]]) -> Result:
        core = self._get_core()
        return core.loop.run(lambda: start(core.client.with_timeout(self._timeout)))

    def _open(
        self,
        start: Callable[[aio.Client], Awaitable[Result]],
        wrap: Callable[[Result, LoopThread], Handle],
        discard: Callable[[Result], object],
    ) -> Handle:
        """Wraps the result on the loop. On this thread, a signal's exception in that call would leave it open."""
        core = self._get_core()

        async def open_handle() -> tuple[Result, Handle]:
            result = await start(core.client.with_timeout(self._timeout))
            return result, wrap(result, core.loop)

        return core.loop.run(open_handle, lambda pair: discard(pair[0]))[1]

    def _acquire(
        self,
        lease_type: type[AnyLease],
        start: Callable[[aio.Client], Awaitable[aio.Lease]],
        discard: Callable[[aio.Lease], object] = aio.Lease._abandon,
    ) -> AnyLease:
        callbacks = self._get_core().callbacks
        return self._open(start, lambda lease, loop: lease_type(lease, loop, callbacks), discard)


def _unwrap(session: Session | None) -> aio.Session | None:
    if session is None:
        return None
    if not isinstance(session, Lease) or not isinstance(session._lease, aio.Session):
        raise InvalidError(f"session is {session!r}: expected the result of open_session")
    return session._lease
