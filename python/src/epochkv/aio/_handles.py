"""A client's valid lease handles, and the answers that end them."""

import asyncio
import random
import time
from collections.abc import Iterable, Sequence
from contextlib import AbstractContextManager
from typing import TYPE_CHECKING

from .._clock import read_boot_time
from .._native.engine import Engine
from ..api import protocol_pb2 as protocol
from ._orphans import LeaseID, Orphans

if TYPE_CHECKING:
    from ._lease import Lease

_SUSPEND_CHECK_SECONDS = 0.05
_EXCLUSIVE_GROUP_ID = 0


def _get_group_id(lease: "Lease") -> int:
    """A key can have any number of shared handles, so each token has its own group."""
    return lease.token if lease._is_shared else _EXCLUSIVE_GROUP_ID


class Handles:
    """A token is the version at which its lease began. So a later state without it shows the end of the lease."""

    def __init__(self, engine: Engine) -> None:
        # The handles of each key, in groups by _get_group_id.
        self.leases: dict[bytes, dict[int, list[Lease]]] = {}
        # Renewal times are rounded to a grid with this offset, so that the clients of a fleet are out of phase.
        self.phase = random.random()
        self.orphans = Orphans(engine)
        self._engine = engine
        # All handles with one time share a timer.
        self._timers: dict[float, tuple[asyncio.TimerHandle, dict[Lease, None]]] = {}
        self._suspend_check: asyncio.Task[None] | None = None
        engine.on_succession = self.end_all
        engine.unresolved.has_handle, engine.unresolved.is_in_use = self._has_handle, self._is_in_use

    def add_lease(self, lease: "Lease") -> None:
        self.leases.setdefault(lease._key, {}).setdefault(_get_group_id(lease), []).append(lease)
        if self._suspend_check is None or self._suspend_check.done():
            self._suspend_check = self._engine.router.start_task(
                self._detect_suspends(read_boot_time() - time.monotonic())
            )

    def remove_lease(self, lease: "Lease") -> None:
        self._stop_timer(lease)
        groups, group_id = self.leases[lease._key], _get_group_id(lease)
        groups[group_id].remove(lease)
        if not groups[group_id]:
            del groups[group_id]
        if not groups:
            del self.leases[lease._key]

    def set_timer(self, lease: "Lease", boot_time: float) -> None:
        """Advances lease at boot_time, instead of at its previous time."""
        self._stop_timer(lease)
        if boot_time not in self._timers:
            timer = self._engine.loop.call_later(boot_time - read_boot_time(), self._run_timer, boot_time)
            self._timers[boot_time] = timer, {}
        self._timers[boot_time][1][lease], lease._timer_time = None, boot_time

    def list_leases(self, prefix: bytes = b"") -> list["Lease"]:
        return [lease for key in self.leases if key.startswith(prefix) for lease in self._list_handles(key)]

    def end_all(self, reason: str) -> None:
        for lease in self.list_leases():
            lease._end(reason)

    def end_token(self, key: bytes, token: int, reason: str) -> None:
        for lease in self._list_by_token(key, token):
            lease._end(reason)

    def track_release(self, lease_ids: Sequence[LeaseID], reason: str) -> AbstractContextManager[None]:
        """Ends the handles of the leases. The result must surround the request that frees those."""
        for key, token in lease_ids:
            for lease in self._list_by_token(key, token):
                lease._end(reason)
                self.orphans.add_lease(lease)
        return self.orphans.track_release(lease_ids)

    def observe_grant(self, lease: "Lease") -> None:
        """Ends each exclusive handle of the key that a later grant has replaced, which can be lease itself."""
        others = [] if lease._is_shared else self._list_handles(lease._key)
        newest_token = max(other.token for other in (lease, *others))
        self.observe_state(lease._key, newest_token, newest_token)

    def observe_state(self, key: bytes, version: int, token: int) -> None:
        """Takes the token that key had at version, or 0. It shows nothing about the holders of a shared key."""
        for lease in self._copy_group(key, _EXCLUSIVE_GROUP_ID):
            if token != lease.token < version:
                lease._end(f"the lease had ended by version {version}")

    def observe_absence(self, key: bytes, version: int) -> None:
        for lease in [lease for lease in self._list_handles(key) if lease.token < version]:
            lease._end(f"the key was absent at version {version}")

    def observe_events(self, events: Iterable[protocol.Event]) -> None:
        for event in events if self.leases else ():
            record = event.record
            if event.type in (protocol.EVENT_TYPE_RELEASE, protocol.EVENT_TYPE_EXPIRE):
                self.end_token(record.key, record.token, f"the lease has ended at version {record.version}")
            self.observe_state(record.key, record.version, record.token)

    def _has_handle(self, key: bytes, token: int) -> bool:
        return bool(self._list_by_token(key, token))

    def _is_in_use(self, key: bytes, ticket: int, token: int) -> bool:
        """Reports whether a give-back could free a lease that a caller is releasing or resuming, or has resumed."""
        if token:
            return self.orphans.has_request((key, token))
        # The token of a ticket is not lower than it, and only a resumption gives it a second handle.
        tokens = [lease.token for lease in self._list_handles(key) if lease._is_resumed]
        return max(tokens + self.orphans.list_resumed_tokens(key), default=0) >= ticket

    def _list_by_token(self, key: bytes, token: int) -> list["Lease"]:
        candidates = self._copy_group(key, _EXCLUSIVE_GROUP_ID) + self._copy_group(key, token)
        return [lease for lease in candidates if lease.token == token]

    def _copy_group(self, key: bytes, group_id: int) -> list["Lease"]:
        return list(self.leases.get(key, {}).get(group_id, ()))

    def _list_handles(self, key: bytes) -> list["Lease"]:
        return [lease for group in self.leases.get(key, {}).values() for lease in group]

    def _stop_timer(self, lease: "Lease") -> None:
        if shared := self._timers.get(lease._timer_time):
            timer, leases = shared
            leases.pop(lease, None)
            if not leases:
                timer.cancel()
                del self._timers[lease._timer_time]

    def _run_timer(self, boot_time: float) -> None:
        nodes = set()
        for lease in self._timers.pop(boot_time)[1]:
            lease._advance()
            if lease._renewal:
                nodes.add(lease._renewal.node)
        for node in nodes:
            if node and node.connection:
                node.connection.flush_output()

    async def _detect_suspends(self, clock_offset: float) -> None:
        """The event loop's timers stop during a suspend, so this sets them again afterwards."""
        while self.leases:
            await asyncio.sleep(_SUSPEND_CHECK_SECONDS)
            if (offset := read_boot_time() - time.monotonic()) > clock_offset + _SUSPEND_CHECK_SECONDS:
                clock_offset = offset
                timers, self._timers = self._timers, {}
                for timer, _ in timers.values():
                    timer.cancel()
                for lease in self.list_leases():
                    lease._advance()
