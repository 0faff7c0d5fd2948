"""The search for a connection whose node reaches the owner of a key."""

import contextlib
import queue
import random
import threading
import uuid
from collections.abc import Iterator
from typing import TYPE_CHECKING

from google.protobuf.message import Message

from ._connection import Connection, Traffic

if TYPE_CHECKING:
    from ._transport import Transport

# After a failed attempt, one more connection gets a probe at each interval.
_SEARCH_INTERVAL_SECONDS = 0.2
_SEARCH_PROBE_TIMEOUT_SECONDS = 3.0
_HEALTH_CHECK_TIMEOUT_SECONDS = 1.0
_MAX_SEARCH_PROBE_COUNT = 15
# Spare connections complete this number of alternatives, since a load balancer can choose the failed node again.
_MIN_ALTERNATIVE_COUNT = 3
_MAX_KEY_BYTES = 4096


def choose_probe_key(request: Message) -> bytes:
    """Returns the key of request, or else a random key, which has the prefix of request if there is one."""
    key: bytes = getattr(request, "key_bytes", b"")
    if key and not getattr(request, "prefix", False):
        return key
    prefix: bytes = getattr(request, "prefix_bytes", key)
    return (prefix + uuid.uuid4().hex.encode())[:_MAX_KEY_BYTES]


class EndpointSearch:
    """Probes with reads, because a node that is cut off from the cluster still answers pings and health checks."""

    def __init__(self, transport: "Transport") -> None:
        self._transport = transport
        self._endpoints = transport.endpoints
        # Behind a load balancer, a search replaces only the connection of its own Traffic.
        self._running_locks = {traffic: threading.Lock() for traffic in Traffic}

    def start_search(self, traffic: Traffic, key: bytes) -> None:
        """Selects, in the background, the first endpoint that reads key, unless traffic already has a search."""
        if not self._running_locks[traffic].locked():
            with contextlib.suppress(RuntimeError):  # Each call still tries the endpoints in order.
                threading.Thread(
                    target=self._run_search, args=(traffic, key), name="epochkv-search", daemon=True
                ).start()

    def choose_suspect(self, connection: Connection, timeout: float) -> Connection:
        """Returns the connection for probes of the node of connection, whose waits can exhaust a proxy's streams."""
        if connection.traffic is Traffic.WAITS and not connection.is_responsive(timeout):
            return self._endpoints.get_connection(Traffic.OTHERS, connection.endpoint_index)
        return connection

    @contextlib.contextmanager
    def open_alternatives(self, suspect: Connection) -> Iterator[list[Connection]]:
        """Yields connections to the other endpoints in random order, followed by spare ones to that of suspect."""
        endpoints = self._endpoints
        others = [endpoints.get_connection(suspect.traffic, index) for index in range(endpoints.count)]
        others.remove(suspect)
        random.shuffle(others)
        spare_count = max(_MIN_ALTERNATIVE_COUNT - len(others), 1)
        with contextlib.ExitStack() as stack:
            yield others + [stack.enter_context(endpoints.open_spare_connection(suspect)) for _ in range(spare_count)]

    def find_working_connection(
        self, candidates: list[Connection], key: bytes, timeout: float, interval: float
    ) -> Connection | None:
        """Starts a probe of one of candidates at each interval, and returns the first that reads key within timeout."""
        results: queue.SimpleQueue[Connection | None] = queue.SimpleQueue()
        found = threading.Event()

        def run_probe(connection: Connection) -> None:
            result = None
            try:
                if self._transport.probe_key(connection, key, timeout):
                    result = connection
                    found.set()
            finally:
                results.put(result)

        probe_count = 0
        with contextlib.suppress(RuntimeError):  # The next search tries again.
            for candidate in candidates:
                threading.Thread(target=run_probe, args=(candidate,), name="epochkv-probe", daemon=True).start()
                probe_count += 1
                if found.wait(interval) or self._endpoints.closed.is_set():
                    break
        return next(filter(None, (results.get() for _ in range(probe_count))), None)

    def _run_search(self, traffic: Traffic, key: bytes) -> None:
        if self._running_locks[traffic].acquire(blocking=False):
            try:
                self._select_working_connection(traffic, key)
            finally:
                self._running_locks[traffic].release()

    def _select_working_connection(self, traffic: Traffic, key: bytes) -> None:
        suspect = self.choose_suspect(self._endpoints.get_connection(traffic), _SEARCH_INTERVAL_SECONDS)
        if self._endpoints.closed.is_set():
            return
        with self.open_alternatives(suspect) as alternatives:
            # A call can fail on a working node, so that node gets the first probe.
            candidates = [suspect, *alternatives][:_MAX_SEARCH_PROBE_COUNT]
            working = self.find_working_connection(
                candidates, key, _SEARCH_PROBE_TIMEOUT_SECONDS, _SEARCH_INTERVAL_SECONDS
            )
            if working is None or working is suspect:
                return
            if working.endpoint_index != suspect.endpoint_index:
                self._endpoints.select_endpoint(working)
            # A replacement fails calls, so these checks rule out congestion, and a failover that has just ended.
            elif (
                suspect.is_responsive(_HEALTH_CHECK_TIMEOUT_SECONDS)
                and self._transport.probe_key(suspect, key, _SEARCH_PROBE_TIMEOUT_SECONDS) is False
            ):
                self._endpoints.replace_channel(suspect, working)
