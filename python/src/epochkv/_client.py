"""The client's public calls."""

import contextlib
import math
import os
import re
import socket
from collections.abc import Iterable, Iterator, Sequence
from typing import Self

import grpc

from ._bulk import BulkResult, remove_pages
from ._cache import Cache
from ._clock import Deadline, Instant, read_clocks
from ._cluster import ClusterPin
from ._entry import Entry, Listing, decode_entry, encode_key
from ._errors import Error, InvalidError, LeaseLostError, NotFoundError, OutcomeUnknownError, reject_empty
from ._lease import Lease, get_lease_deadline
from ._lease_info import LeaseHistory, LeaseInfo, decode_lease_info
from ._lock import LockWait
from ._process import is_forked
from ._renewer import Renewer
from ._transaction import CommitResult, Transaction
from ._transport import Transport
from ._watch import LeaderObserver, Watch
from ._write import KeyWrite, send_write
from .api import service_pb2

_DEFAULT_TTL_SECONDS = 20.0
_MIN_TTL_SECONDS = 0.1
_MAX_TTL_SECONDS = 7 * 24 * 3600
# Every retry should arrive within the 10 minutes for which a server remembers an idempotency key.
_MAX_TIMEOUT_SECONDS = 300


class Client:
    """A thread-safe client of one cluster. All durations are in seconds.

    endpoints are the nodes' gRPC addresses, as a sequence or separated by commas. They are tried in order.
    timeout limits each call, retries included.
    cluster_id names the cluster, as `epochkv status` prints it. By default the first node that answers names it.
    A node of any other cluster counts as unreachable, unless a restore has declared that cluster the successor.
    """

    def __init__(
        self,
        endpoints: str | Sequence[str],
        *,
        tls: grpc.ChannelCredentials | None = None,
        timeout: float = 15.0,
        cluster_id: str | None = None,
    ) -> None:
        addresses = [address.strip() for address in (endpoints.split(",") if isinstance(endpoints, str) else endpoints)]
        if not addresses or not all(re.fullmatch(r"[^/\s]+:\d+", address) for address in addresses):
            raise InvalidError(f"endpoints is {endpoints!r}: expected one or more HOST:PORT")
        if not 0 < timeout <= _MAX_TIMEOUT_SECONDS:
            raise InvalidError(f"timeout is {timeout}: expected above 0 and at most {_MAX_TIMEOUT_SECONDS} seconds")
        self._transport = Transport(addresses, tls, timeout, ClusterPin(cluster_id, self._end_leases))
        self._renewer = Renewer(self._transport)

    @property
    def cluster_id(self) -> str | None:
        """The ID of the client's cluster, or None until a node has named it."""
        return self._transport.cluster.cluster_id

    def close(self) -> None:
        """Ends all calls and handles. Unreleased leases expire after their TTL."""
        if is_forked():
            return  # The connections belong to the parent.
        self._renewer.close()
        self._transport.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def get(self, key: str) -> Entry | None:
        """Returns the entry of a key or a lease, or None if key is absent. The read is linearizable."""
        request = service_pb2.GetRequest(key_bytes=encode_key(key))
        try:
            with self._renewer.detect_loss(key):
                entry = decode_entry(self._transport.call("Get", request, service_pb2.Entry, is_write=False))
        except NotFoundError:
            return None
        self._renewer.observe_entry(entry)
        return entry

    def put(
        self,
        key: str,
        value: bytes,
        *,
        if_version: int | None = None,
        if_absent: bool = False,
        token: int | None = None,
        idempotency_key: str | None = None,
    ) -> int:
        """Sets the value of key, and returns its new version. A lease's key needs token."""
        reject_empty(token=token)
        request = service_pb2.PutRequest(
            key_bytes=encode_key(key),
            value=value,
            if_version=if_version,
            if_absent=if_absent,
            token=token,
        )
        version = self._write_key("Put", request, key, token, idempotency_key).version
        self._renewer.observe_entry(Entry(key, value, version, token or 0))
        return version

    def delete(
        self, key: str, *, if_version: int | None = None, token: int | None = None, idempotency_key: str | None = None
    ) -> int:
        """Removes key and returns the version of the removal, or raises NotFoundError."""
        reject_empty(token=token)
        request = service_pb2.DeleteRequest(
            key_bytes=encode_key(key),
            if_version=if_version,
            token=token,
        )
        self._renewer.end_before_delete(key, token)
        return self._remove_key("Delete", request, key, token, idempotency_key)

    def delete_prefix(self, prefix: str, *, allow_empty_prefix: bool = False) -> BulkResult:
        """Removes the plain keys that start with prefix, and leaves the leases. It is not atomic."""
        request = service_pb2.DeletePrefixRequest(
            prefix_bytes=encode_key(prefix), allow_empty_prefix=allow_empty_prefix
        )
        leases = self._find_leases(prefix)
        result = remove_pages(self._transport, "DeletePrefix", request)
        if result.skipped_lease_count < len(leases):
            try:
                list(self.list_leases(prefix))  # It ends the handles that it does not find.
            except Error as error:
                _end_handles(leases, f"delete_prefix found fewer leases than the client holds: {error}")
        return result

    def reset_fence(self, key: str) -> None:
        """Removes the fence of key, which then accepts any token, or raises NotFoundError."""
        request = service_pb2.ResetFenceRequest(key_bytes=encode_key(key))
        send_write(self._transport, "ResetFence", request, service_pb2.Entry, key)

    def commit(self, transaction: Transaction, *, idempotency_key: str | None = None) -> CommitResult:
        """Applies the operations of transaction atomically if all its conditions hold."""
        return transaction._commit(self._transport, self._renewer, idempotency_key)

    def list_prefix(self, prefix: str, *, keys_only: bool = False) -> Listing:
        """Returns all entries whose keys start with prefix. The client's timeout applies to each page."""
        request = service_pb2.ListRequest(prefix_bytes=encode_key(prefix), keys_only=keys_only)
        entries, unlisted_leases = [], self._find_leases(prefix)
        while True:
            page = self._transport.call("List", request, service_pb2.ListResponse, is_write=False)
            page_entries = list(map(decode_entry, page.entries))
            for entry in page_entries:
                self._renewer.observe_entry(entry)
            unlisted_leases = _end_unlisted(unlisted_leases, page_entries, is_last_page=not page.next_page_token)
            entries += page_entries
            if not page.next_page_token:
                break
            request.page_token = page.next_page_token
        return Listing(entries, page.cursor)

    def watch(self, key: str, *, prefix: bool = False, skip_renewals: bool = False, cursor: str | None = None) -> Watch:
        """Returns a started watch of key, or of the prefix key. It reports the changes after cursor, or from now on."""
        reject_empty(cursor=cursor)
        watch = self._build_watch(key, prefix=prefix, skip_renewals=skip_renewals, cursor=cursor)
        watch._wait_for_start()
        return watch

    def cache_prefix(self, prefix: str, *, skip_renewals: bool = False) -> Cache:
        """Returns a filled cache of prefix. With skip_renewals, renewals update no lease's version or value in it."""
        return Cache(
            lambda: self.list_prefix(prefix),
            lambda cursor: self._build_watch(prefix, prefix=True, skip_renewals=skip_renewals, cursor=cursor),
        )

    def acquire_lease(
        self, key: str, *, holder: str | None = None, ttl: float = _DEFAULT_TTL_SECONDS, value: bytes = b""
    ) -> Lease:
        """Acquires the lease of key without waiting, or raises LeaseHeldError. holder defaults to HOSTNAME-PID."""
        request = service_pb2.AcquireLeaseRequest(
            key_bytes=encode_key(key),
            holder=_choose_holder(holder),
            ttl_ms=_encode_ttl(ttl),
            value=value,
        )
        send_time = read_clocks()
        grant = self._write_key("AcquireLease", request, key)
        grant.holder = request.holder  # A replayed outcome can lack it.
        return self._start_lease(key, grant, send_time)

    def lock(
        self,
        key: str,
        *,
        holder: str | None = None,
        ttl: float = _DEFAULT_TTL_SECONDS,
        value: bytes = b"",
        timeout: float | None = None,
    ) -> Lease:
        """Waits for the lease of key in first-come order. Raises UnavailableError after timeout seconds."""
        if timeout is not None and not timeout > 0:
            raise InvalidError(f"timeout is {timeout}: expected a positive number or None")
        request = service_pb2.LockRequest(
            key_bytes=encode_key(key), holder=_choose_holder(holder), ttl_ms=_encode_ttl(ttl), value=value
        )
        deadline = Deadline(read_clocks(), timeout or math.inf)
        self._transport.resolve_writes(key, Deadline(deadline.start, min(timeout or math.inf, self._transport.timeout)))
        wait = LockWait(self._transport, request, deadline)
        while True:
            grant = wait.wait_for_grant()
            with contextlib.suppress(LeaseLostError):
                return self._start_lease(key, grant, deadline.start)

    def campaign(
        self,
        key: str,
        value: bytes,
        *,
        holder: str | None = None,
        ttl: float = _DEFAULT_TTL_SECONDS,
        timeout: float | None = None,
    ) -> Lease:
        """Waits to lead the election key, and publishes value to its observers."""
        return self.lock(key, holder=holder, ttl=ttl, value=value, timeout=timeout)

    def get_leader(self, key: str) -> Entry | None:
        """Returns the entry of the election's leader, or None if it has none."""
        entry = self.get(key)
        return entry if entry and entry.token else None

    def observe_leader(self, key: str) -> LeaderObserver:
        """Reports the current leader, and then each change of the leader or its value."""
        return LeaderObserver(self._transport, self._renewer, key)

    def revoke_lease(self, key: str, *, immediate: bool = False) -> int:
        """Ends a lease without its token, and returns the version of the removal. It needs the administrator role.

        The key is free when the lease would have expired or its holder releases it. immediate frees it at once, and
        states that the holder is dead.
        """
        request = service_pb2.RevokeLeaseRequest(key_bytes=encode_key(key), immediate=immediate)
        return self._remove_key("RevokeLease", request, key)

    def revoke_leases(self, holder: str, *, prefix: str = "", immediate: bool = False) -> int:
        """Revokes each lease of holder whose key starts with prefix, and returns their number. It is not atomic."""
        request = service_pb2.RevokeLeasesRequest(prefix_bytes=encode_key(prefix), holder=holder, immediate=immediate)
        leases = self._find_leases(prefix, holder)
        try:
            removed_count = remove_pages(self._transport, "RevokeLeases", request).removed_count
        except OutcomeUnknownError:
            _end_handles(leases, "its own client may have revoked it")
            raise
        _end_handles(leases, "its own client has revoked the holder's leases")
        return removed_count

    def get_lease(self, key: str) -> LeaseInfo | None:
        """Returns the lease of key with its remaining time and age, or None if key is not a lease."""
        request = service_pb2.GetRequest(key_bytes=encode_key(key))
        try:
            with self._renewer.detect_loss(key):
                lease = self._transport.call("GetLease", request, service_pb2.LeaseInfo, is_write=False)
        except NotFoundError:
            return None
        return self._observe_lease(lease)

    def list_leases(self, prefix: str = "", *, holder: str | None = None) -> Iterator[LeaseInfo]:
        """Yields the leases whose keys start with prefix, or only those of holder, in key order."""
        reject_empty(holder=holder)
        request = service_pb2.ListLeasesRequest(prefix_bytes=encode_key(prefix), holder=holder)
        unlisted_leases = self._find_leases(prefix, holder)
        while True:
            page = self._transport.call("ListLeases", request, service_pb2.ListLeasesResponse, is_write=False)
            leases = list(map(self._observe_lease, page.leases))
            unlisted_leases = _end_unlisted(
                unlisted_leases, [lease.entry for lease in leases], is_last_page=not page.next_page_token
            )
            yield from leases
            if not page.next_page_token:
                return
            request.page_token = page.next_page_token

    def get_lease_history(self, key: str) -> LeaseHistory:
        """Returns the recent leases of key, and why each ended."""
        request = service_pb2.GetRequest(key_bytes=encode_key(key))
        lease = self._renewer.get_lease(key)
        history = self._transport.call("GetLeaseHistory", request, service_pb2.LeaseHistory, is_write=False)
        if lease and all(listed.state != service_pb2.LeaseInfo.HELD for listed in history.leases):
            lease._end("the key's history has no current lease")
        return LeaseHistory(list(map(self._observe_lease, history.leases)), history.is_complete)

    def _find_leases(self, prefix: str, holder: str | None = None) -> list[Lease]:
        return [lease for lease in self._renewer.find_leases(prefix).values() if holder in (None, lease._holder)]

    def _end_leases(self, reason: str) -> None:
        self._renewer.end_leases(reason)

    def _observe_lease(self, message: service_pb2.LeaseInfo) -> LeaseInfo:
        """Decodes message, and ends the handle whose loss it shows."""
        lease = decode_lease_info(message)
        self._renewer.observe_entry(lease.entry, is_removal=message.state != service_pb2.LeaseInfo.HELD)
        return lease

    def _build_watch(self, key: str, *, prefix: bool, skip_renewals: bool, cursor: str | None) -> Watch:
        request = service_pb2.WatchRequest(
            key_bytes=encode_key(key), prefix=prefix, skip_renewals=skip_renewals, cursor=cursor, mark_revocations=True
        )
        return Watch(self._transport, self._renewer, request)

    def _write_key(
        self, method: str, request: KeyWrite, key: str, token: int | None = None, idempotency_key: str | None = None
    ) -> service_pb2.Entry:
        with self._renewer.detect_loss(key, token, may_be_replayed=idempotency_key is not None):
            return send_write(self._transport, method, request, service_pb2.Entry, key, idempotency_key)

    def _remove_key(
        self, method: str, request: KeyWrite, key: str, token: int | None = None, idempotency_key: str | None = None
    ) -> int:
        version = self._write_key(method, request, key, token, idempotency_key).version
        self._renewer.observe_entry(Entry(key, b"", version), is_removal=True)
        return version

    def _start_lease(self, key: str, grant: service_pb2.Entry, send_time: Instant) -> Lease:
        """Returns a handle with at least half its TTL left. A lock's grant and a delayed one need a renewal first."""
        request = service_pb2.RenewLeaseRequest(key_bytes=encode_key(key), token=grant.token)
        deadline = Deadline(read_clocks(), self._transport.timeout)
        while get_lease_deadline(send_time, grant).get_remaining() < grant.ttl_ms / 1000 / 2:
            if deadline.get_remaining() == 0:
                raise LeaseLostError(f"lease {key!r}: every renewal took over half the TTL of {grant.ttl_ms} ms")
            send_time = read_clocks()
            try:
                grant.valid_ms = self._transport.call("RenewLease", request, service_pb2.Entry).valid_ms
            except Error as error:
                raise LeaseLostError(f"lease {key!r} was granted, but its first renewal failed: {error}") from error
        lease = Lease(self._transport, self._renewer, grant, send_time)
        self._renewer.add_lease(lease, send_time)
        return lease


def _end_handles(leases: Iterable[Lease], reason: str) -> None:
    for lease in leases:
        lease._end(reason)


def _end_unlisted(leases: list[Lease], page: list[Entry], *, is_last_page: bool) -> list[Lease]:
    """Ends those of leases, which precede the list, that page should have. Returns those after page."""
    listed_keys, last_key = {entry.key for entry in page}, encode_key(page[-1].key) if page else b""
    later_leases = []
    for lease in leases:
        if not is_last_page and encode_key(lease.key) > last_key:
            later_leases.append(lease)
        elif lease.key not in listed_keys:
            lease._end("a list found the lease absent")
    return later_leases


def _choose_holder(holder: str | None) -> str:
    return f"{socket.gethostname()}-{os.getpid()}" if holder is None else holder


def _encode_ttl(ttl: float) -> int:
    if not _MIN_TTL_SECONDS <= ttl <= _MAX_TTL_SECONDS:
        raise InvalidError(f"ttl is {ttl}: expected {_MIN_TTL_SECONDS} to {_MAX_TTL_SECONDS} seconds")
    return round(ttl * 1000)
