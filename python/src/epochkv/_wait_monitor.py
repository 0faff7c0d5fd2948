"""The check that the node of a silent watch or lock wait can still reach the key's owner."""

import contextlib
import queue
import random
import threading
import time
import uuid
from collections.abc import Iterator
from typing import TYPE_CHECKING, NamedTuple

from ._connection import Connection, Traffic
from .api import service_pb2

if TYPE_CHECKING:
    from ._transport import Transport

_CHECK_INTERVAL_SECONDS = 2.0
# A move costs lock waiters their positions, so the first probe waits for a node that is only slow.
_FIRST_PROBE_TIMEOUT_SECONDS = 4.0
_PROBE_TIMEOUT_SECONDS = 1.0
_MAX_PROBE_COUNT = 6
_MAX_KEY_BYTES = 4096


class _Wait(NamedTuple):
    connection: Connection
    key: bytes
    is_prefix: bool
    start_time: float


class WaitMonitor:
    """Reads the key of one silent wait at each interval. A node that is cut off answers pings, and reports no error."""

    def __init__(self, transport: "Transport") -> None:
        self._transport = transport
        self._mutex = threading.Lock()
        self._waits: dict[object, _Wait] = {}
        self._is_running = False

    @contextlib.contextmanager
    def track_wait(self, connection: Connection, key: bytes, *, is_prefix: bool = False) -> Iterator[None]:
        """Surrounds a wait on connection, which fails if only another endpoint can read key."""
        wait_id = object()
        with self._mutex:
            self._waits[wait_id] = _Wait(connection, key, is_prefix, time.monotonic())
            if not self._is_running and self._transport.endpoints.count > 1:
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
            silent_waits = [wait for wait in waits if time.monotonic() - wait.start_time > _PROBE_TIMEOUT_SECONDS]
            random.shuffle(silent_waits)
            for wait in {wait.connection: wait for wait in silent_waits}.values():
                self._check_wait(wait)

    def _check_wait(self, wait: _Wait) -> None:
        endpoints = self._transport.endpoints
        key = (wait.key + uuid.uuid4().hex.encode())[:_MAX_KEY_BYTES] if wait.is_prefix else wait.key
        suspect = endpoints.get_connection(Traffic.OTHERS, wait.connection.endpoint_index)
        if self._probe_key(suspect, key, _FIRST_PROBE_TIMEOUT_SECONDS) is not False:
            return
        other = self._find_working_connection(suspect, key)
        # The second probe of the suspect rules out a failover of the partition that has ended meanwhile.
        if other is not None and self._probe_key(suspect, key) is False:
            endpoints.select_endpoint(other)
            wait.connection.reset_channel()

    def _find_working_connection(self, suspect: Connection, key: bytes) -> Connection | None:
        """Probes several endpoints at once, since a whole rack can be cut off, and returns the first that reads key."""
        endpoints = self._transport.endpoints
        others = [endpoints.get_connection(Traffic.OTHERS, index) for index in range(endpoints.count)]
        others.remove(suspect)
        random.shuffle(others)
        results: queue.SimpleQueue[Connection | None] = queue.SimpleQueue()

        def run_probe(connection: Connection) -> None:
            result = None
            try:
                result = connection if self._probe_key(connection, key) else None
            finally:
                results.put(result)

        probe_count = 0
        with contextlib.suppress(RuntimeError):  # The next check tries again.
            for other in others[:_MAX_PROBE_COUNT]:
                threading.Thread(target=run_probe, args=(other,), name="epochkv-probe", daemon=True).start()
                probe_count += 1
        return next(filter(None, (results.get() for _ in range(probe_count))), None)

    def _probe_key(self, connection: Connection, key: bytes, timeout: float = _PROBE_TIMEOUT_SECONDS) -> bool | None:
        """Reports whether the node reaches the owner of key, or returns None if its answer does not tell."""
        request = service_pb2.GetRequest(key_bytes=key)
        failure = self._transport.try_read(connection, "GetSeenVersion", request, timeout)
        if failure is None:
            return True
        return False if failure.needs_failover and not failure.is_unimplemented else None
