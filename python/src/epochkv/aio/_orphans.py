"""The leases whose handles a request has ended, although that request may not free them."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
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


@dataclass(eq=False)
class Resumption:
    token: int
    # It is true if a request that can free the lease has started since wait_for_releases.
    has_concurrent_release: bool = False
    release_end: asyncio.Event = field(default_factory=asyncio.Event)


class Orphans:
    """For one TTL after its failure, the caller can repeat its request or resume the lease.

    An attached lease is then released. See journal/bugs/release-behind-resumed-handle.md.
    """

    def __init__(self, engine: Engine) -> None:
        self._engine = engine
        self._orphans: dict[LeaseID, _Orphan] = {}
        # The callers' unfinished requests that free a lease, and those that resume the leases of a key.
        self._release_counts: Counter[LeaseID] = Counter()
        self._resumptions: dict[bytes, list[Resumption]] = {}

    def add_lease(self, lease: "Lease") -> None:
        """Starts or restarts the timer of lease."""
        lease_id = lease._key, lease.token
        self.remove_lease(lease_id)
        self._orphans[lease_id] = _Orphan(lease, self._engine.loop.call_later(lease.ttl, self._handle_timer, lease_id))

    def remove_lease(self, lease_id: LeaseID) -> None:
        if removed := self._orphans.pop(lease_id, None):
            removed.timer.cancel()

    def needs_release(self, lease: "Lease") -> bool:
        """Reports whether each request that should have freed lease has failed."""
        lease_id = lease._key, lease.token
        return lease_id in self._orphans and not self.has_request(lease_id)

    def has_request(self, lease_id: LeaseID) -> bool:
        return lease_id in self._release_counts or lease_id[1] in self.list_resumed_tokens(lease_id[0])

    def list_resumed_tokens(self, key: bytes) -> list[int]:
        """Returns the tokens of the unfinished resumptions of key."""
        return [resumption.token for resumption in self._resumptions.get(key, ())]

    @contextlib.contextmanager
    def track_release(self, lease_ids: Sequence[LeaseID]) -> Iterator[None]:
        """Surrounds a request whose success frees the leases."""
        self._release_counts.update(lease_ids)
        for key, token in lease_ids:
            for resumption in self._resumptions.get(key, ()):
                resumption.has_concurrent_release |= resumption.token == token
        try:
            yield
            for lease_id in lease_ids:
                self.remove_lease(lease_id)
        finally:
            for lease_id in lease_ids:
                self._release_counts[lease_id] -= 1
                if self._release_counts[lease_id] == 0:
                    del self._release_counts[lease_id]
                self._restart_timer(lease_id)
                for resumption in self._resumptions.get(lease_id[0], ()):
                    resumption.release_end.set()

    @contextlib.contextmanager
    def track_resumption(self, key: bytes, token: int) -> Iterator[Resumption]:
        """Surrounds the requests whose success gives the lease a new handle."""
        resumption = Resumption(token)
        self._resumptions.setdefault(key, []).append(resumption)
        try:
            yield resumption
            self.remove_lease((key, token))
        finally:
            self._resumptions[key].remove(resumption)
            if not self._resumptions[key]:
                del self._resumptions[key]
            self._restart_timer((key, token))

    async def wait_for_releases(self, key: bytes, resumption: Resumption) -> None:
        """Waits for the callers' requests that can free the lease. One with an unknown outcome leaves a barrier."""
        while (key, resumption.token) in self._release_counts:
            resumption.release_end.clear()
            await resumption.release_end.wait()
        resumption.has_concurrent_release = False

    def _restart_timer(self, lease_id: LeaseID) -> None:
        if orphan := self._orphans.get(lease_id):
            self.add_lease(orphan.lease)

    def _handle_timer(self, lease_id: LeaseID) -> None:
        if not self.has_request(lease_id):  # Otherwise the end of that request restarts the timer.
            self._orphans.pop(lease_id).lease._give_back_if_attached()
