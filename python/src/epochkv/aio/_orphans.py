"""The leases whose handles a request has ended, although that request may not free them."""

import asyncio
import contextlib
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING

from .._native.engine import Engine

if TYPE_CHECKING:
    from ._lease import Lease

# A key and a token.
LeaseID = tuple[bytes, int]


@dataclass
class _Orphan:
    lease: "Lease"
    timer: asyncio.TimerHandle
    # The number of unfinished requests that free or resume the lease.
    request_count: int = 0


class Orphans:
    """For one TTL the caller can repeat its request or resume the lease. An attached one is then released."""

    def __init__(self, engine: Engine) -> None:
        self._engine = engine
        self._orphans: dict[LeaseID, _Orphan] = {}

    def add_lease(self, lease: "Lease") -> None:
        lease_id = lease._key, lease.token
        if lease_id not in self._orphans:
            timer = self._engine.loop.call_later(lease.ttl, self._handle_timer, lease_id)
            self._orphans[lease_id] = _Orphan(lease, timer)

    def needs_release(self, lease: "Lease") -> bool:
        """Reports whether each request that should have freed lease has failed."""
        orphan = self._orphans.get((lease._key, lease.token))
        return orphan is not None and orphan.request_count == 0

    @contextlib.contextmanager
    def track_request(self, lease_ids: Sequence[LeaseID]) -> Iterator[None]:
        """Surrounds a request whose success frees the leases, or gives them new handles."""
        orphans = {lease_id: self._orphans[lease_id] for lease_id in lease_ids if lease_id in self._orphans}
        for orphan in orphans.values():
            orphan.request_count += 1
        try:
            yield
        finally:
            for orphan in orphans.values():
                orphan.request_count -= 1
        for lease_id in orphans:
            if removed := self._orphans.pop(lease_id, None):
                removed.timer.cancel()

    def _handle_timer(self, lease_id: LeaseID) -> None:
        orphan = self._orphans[lease_id]
        lease = orphan.lease
        if lease._session is None or not lease._session.is_held():
            del self._orphans[lease_id]
        elif orphan.request_count:
            orphan.timer = self._engine.loop.call_later(lease.ttl, self._handle_timer, lease_id)
        else:
            del self._orphans[lease_id]
            lease._abandon()
