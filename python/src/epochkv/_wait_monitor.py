"""The check that the node of a silent watch or lock wait can still reach the key's owner."""

import contextlib
import random
import threading
import time
from collections.abc import Iterator
from typing import TYPE_CHECKING, NamedTuple

from google.protobuf.message import Message

from ._connection import Connection, Traffic
from ._search import choose_probe_key
from .api import service_pb2

if TYPE_CHECKING:
    from ._transport import Transport

_CHECK_INTERVAL_SECONDS = 2.0
_MIN_SILENCE_SECONDS = 1.0
# A move costs lock waiters their positions, so the first probe waits for a node that is only slow.
_FIRST_PROBE_TIMEOUT_SECONDS = 4.0
_PROBE_TIMEOUT_SECONDS = 1.0
_MAX_PROBE_COUNT = 6
_LEASE_SEARCH_DELAY_SECONDS = 2.0


class _Wait(NamedTuple):
    connection: Connection
    request: Message
    start_time: float


class WaitMonitor:
    """Reads the key of one silent wait at each interval. A node that is cut off answers pings, and reports no error."""

    def __init__(self, transport: "Transport") -> None:
        self._transport = transport
        self._mutex = threading.Lock()
        self._waits: dict[object, _Wait] = {}
        self._is_running = False

    @contextlib.contextmanager
    def track_wait(self, connection: Connection, request: Message) -> Iterator[None]:
        """Surrounds a wait on connection, which fails if only another connection can read the key of request."""
        wait_id = object()
        with self._mutex:
            self._waits[wait_id] = _Wait(connection, request, time.monotonic())
            if not self._is_running:
                with contextlib.suppress(RuntimeError):  # The next wait tries again.
                    threading.Thread(target=self._check_waits, name="epochkv-waits", daemon=True).start()
                    self._is_running = True
        try:
            yield
        finally:
            with self._mutex:
                del self._waits[wait_id]

    def _check_waits(self) -> None:
        while not self._transport.closed.wait(_CHECK_INTERVAL_SECONDS):
            with self._mutex:
                waits = list(self._waits.values())
                self._is_running = bool(waits)
            if not waits:
                return
            silent_waits = [wait for wait in waits if time.monotonic() - wait.start_time > _MIN_SILENCE_SECONDS]
            has_lock_wait = any(isinstance(wait.request, service_pb2.LockRequest) for wait in waits)
            random.shuffle(silent_waits)
            for wait in {wait.connection: wait for wait in silent_waits}.values():
                with self._schedule_lease_search(wait) if has_lock_wait else contextlib.nullcontext():
                    self._check_wait(wait)

    @contextlib.contextmanager
    def _schedule_lease_search(self, wait: _Wait) -> Iterator[None]:
        """Surrounds the check of wait. If that is slow, it also checks the connection for a lock's first renewal.

        A load balancer can have assigned both connections to the same isolated node.
        """
        arguments = (Traffic.LEASES, choose_probe_key(wait.request))
        timer = threading.Timer(_LEASE_SEARCH_DELAY_SECONDS, self._transport.search.start_search, arguments)
        timer.name, timer.daemon = "epochkv-search", True
        with contextlib.suppress(RuntimeError):  # A failed renewal starts the search too.
            timer.start()
        try:
            yield
        finally:
            timer.cancel()

    def _check_wait(self, wait: _Wait) -> None:
        transport, endpoints, search = self._transport, self._transport.endpoints, self._transport.search
        key = choose_probe_key(wait.request)
        suspect = search.choose_suspect(wait.connection, _PROBE_TIMEOUT_SECONDS)
        if transport.probe_key(suspect, key, _FIRST_PROBE_TIMEOUT_SECONDS) is not False:
            return
        with search.open_alternatives(endpoints.get_connection(Traffic.OTHERS, suspect.endpoint_index)) as alternatives:
            # The probes are concurrent, since a whole rack can be cut off.
            working = search.find_working_connection(alternatives[:_MAX_PROBE_COUNT], key, _PROBE_TIMEOUT_SECONDS, 0)
            # The second probe of the suspect rules out a failover of the partition that has ended meanwhile.
            if working is None or transport.probe_key(suspect, key, _PROBE_TIMEOUT_SECONDS) is not False:
                return
            endpoints.select_endpoint(working)
            if working.endpoint_index == suspect.endpoint_index:
                endpoints.replace_channel(wait.connection, working)
            else:
                with endpoints.open_spare_connection(wait.connection) as spare:
                    endpoints.replace_channel(wait.connection, spare)
