"""The choice of the endpoint that gets a client's calls."""

import contextlib
import math
import threading
import time
from collections.abc import Iterator, Sequence

import grpc

from ._connection import Connection, Traffic


class Endpoints:
    """Holds the connections, and the selected endpoint, at which each call starts.

    Only a success changes the selection: a failure can be due to the key's partition, or be the timeout of a lock wait.
    """

    def __init__(self, addresses: Sequence[str], tls: grpc.ChannelCredentials | None) -> None:
        self._connections = {
            traffic: [Connection(address, tls, index, traffic) for index, address in enumerate(addresses)]
            for traffic in Traffic
        }
        self._spare_connections: set[Connection] = set()
        self._tls = tls
        self.count = len(addresses)
        # A signal handler can call close during another close.
        self._mutex = threading.RLock()
        self._selected_index = 0
        self.selection_time = -math.inf
        """The time.monotonic() of the last select_endpoint."""
        self.closed = threading.Event()

    def close(self) -> None:
        with self._mutex:
            self.closed.set()
            spare_connections = list(self._spare_connections)
        for connections in (*self._connections.values(), spare_connections):
            for connection in connections:
                connection.channel.close()

    def get_connection(self, traffic: Traffic, endpoint_index: int | None = None) -> Connection:
        """endpoint_index defaults to that of the selected endpoint."""
        return self._connections[traffic][self._selected_index if endpoint_index is None else endpoint_index]

    def select_endpoint(self, connection: Connection) -> None:
        """Selects the endpoint of connection, which has just served a key that another endpoint has not."""
        self._selected_index = connection.endpoint_index
        self.selection_time = time.monotonic()

    @contextlib.contextmanager
    def open_spare_connection(self, original: Connection) -> Iterator[Connection]:
        """Yields a new connection to the endpoint of original. A load balancer can assign it to another node."""
        with self._mutex:
            spare = Connection(original.address, self._tls, original.endpoint_index, original.traffic)
            self._spare_connections.add(spare)
            if self.closed.is_set():
                spare.channel.close()
        try:
            yield spare
        finally:
            spare.channel.close()
            with self._mutex:
                self._spare_connections.remove(spare)

    def replace_channel(self, connection: Connection, spare: Connection) -> None:
        """Gives connection the channel of spare, and fails every call in progress on its previous channel."""
        with self._mutex:
            if not self.closed.is_set():
                connection.channel, spare.channel = spare.channel, connection.channel
        spare.channel.close()


class Route:
    """Chooses the connection for each attempt of one call."""

    def __init__(self, endpoints: Endpoints, traffic: Traffic) -> None:
        self._endpoints = endpoints
        self._traffic = traffic
        self._failure_times: dict[Connection, float] = {}
        self._last_failed_connection: Connection | None = None

    def choose_connection(self) -> Connection:
        """Prefers the selected endpoint. After a failure there, the others take turns until it serves any call."""
        endpoints, selected = self._endpoints, self._endpoints.get_connection(self._traffic)
        # The answer that has selected the endpoint can have arrived on the connection of another Traffic.
        answer_time = max(selected.answer_time, endpoints.selection_time)
        if selected is not self._last_failed_connection and answer_time >= self._get_failure_time(selected):
            return selected
        indexes = ((selected.endpoint_index + offset) % endpoints.count for offset in range(endpoints.count))
        return min((endpoints.get_connection(self._traffic, index) for index in indexes), key=self._get_failure_time)

    def record_failure(self, connection: Connection) -> None:
        self._failure_times[connection] = time.monotonic()
        self._last_failed_connection = connection

    def record_success(self, connection: Connection) -> None:
        connection.record_answer()
        if self._endpoints.get_connection(self._traffic) in self._failure_times:
            self._endpoints.select_endpoint(connection)

    def _get_failure_time(self, connection: Connection) -> float:
        return self._failure_times.get(connection, -math.inf)
