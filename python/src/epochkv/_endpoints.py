"""The choice of the endpoint that gets a client's calls."""

import contextlib
import random
import threading
import time
from collections.abc import Sequence

import grpc

from ._connection import Connection, Traffic

# While the endpoint after a failed one is silent, another gets a probe at each interval.
_SEARCH_INTERVAL_SECONDS = 0.2
_SEARCH_SECONDS = 3.0


class Endpoints:
    """Selects one endpoint at a time: after a failure the next, or any that answers sooner, as after a rack's loss."""

    def __init__(self, addresses: Sequence[str], tls: grpc.ChannelCredentials | None) -> None:
        self._connections = {
            traffic: [Connection(address, tls, index, traffic) for index, address in enumerate(addresses)]
            for traffic in Traffic
        }
        self.count = len(addresses)
        self._mutex = threading.Lock()
        self._selected_index = 0
        self._last_failure = (self.get_connection(Traffic.OTHERS), 0.0)
        self._is_searching = False
        self.closed = threading.Event()

    def close(self) -> None:
        self.closed.set()
        for connections in self._connections.values():
            for connection in connections:
                connection.channel.close()

    def get_connection(self, traffic: Traffic, endpoint_index: int | None = None) -> Connection:
        """endpoint_index defaults to that of the selected endpoint."""
        return self._connections[traffic][self._selected_index if endpoint_index is None else endpoint_index]

    def select_endpoint(self, connection: Connection) -> None:
        """Selects the endpoint of connection, which has just answered. That also ends a search."""
        with self._mutex:
            self._selected_index = connection.endpoint_index
            self.get_connection(self._last_failure[0].traffic).record_answer()

    def fail_over(self, connection: Connection) -> None:
        """Leaves the endpoint of connection, unless a concurrent call has done that."""
        with self._mutex:
            connection.start_probe()
            if connection.endpoint_index != self._selected_index:
                return
            self._selected_index = (self._selected_index + 1) % self.count
            self._last_failure = (connection, time.monotonic())
            if self.count > 2 and not self._is_searching:
                with contextlib.suppress(RuntimeError):  # The calls still try the endpoints in order.
                    threading.Thread(target=self._search_endpoint, name="epochkv-search", daemon=True).start()
                    self._is_searching = True

    def _search_endpoint(self) -> None:
        while not self.closed.wait(_SEARCH_INTERVAL_SECONDS):
            with self._mutex:
                self._is_searching = self._continue_search()
                if not self._is_searching:
                    return

    def _continue_search(self) -> bool:
        """Selects an endpoint that has answered since the last failure, or probes another and returns True."""
        failed, failure_time = self._last_failure
        selected = self.get_connection(failed.traffic)
        others = [other for other in self._connections[failed.traffic] if other not in (failed, selected)]
        for connection in (selected, *others):
            if connection.answer_time > failure_time:
                self._selected_index = connection.endpoint_index
                return False
        if time.monotonic() - failure_time > _SEARCH_SECONDS:
            return False
        # A call can be slow on a working node, so that node gets the first probe alone.
        if selected.is_probing():
            random.choice([other for other in others if not other.is_probing()] or others).start_probe(_SEARCH_SECONDS)
        selected.start_probe(_SEARCH_SECONDS)
        return True
