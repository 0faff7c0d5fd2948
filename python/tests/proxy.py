"""A proxy of the native protocol in front of a real node, which injects faults into single requests."""

import contextlib
import socket
import threading
import time

from epochkv.api import protocol_pb2 as protocol
from epochkv.api.request_pb2 import Request, Response

UNDISTURBED_OPERATIONS = (protocol.OPERATION_PING, protocol.OPERATION_ROUTES)
REJECTIONS = (protocol.STATUS_REDIRECT, protocol.STATUS_OVERLOADED, protocol.STATUS_PERMISSION_DENIED)


def read_frame(stream):
    header = stream.read(4)
    if len(header) < 4:
        raise ConnectionResetError
    return stream.read(int.from_bytes(header))


def encode_frame(payload):
    return len(payload).to_bytes(4) + payload


class Attempt:
    """A request that has reached the proxy. A fault takes it, and returns the client's response or None."""

    def __init__(self, proxy, connection, hello, request):
        self.request, self.connection, self.time = request, connection, time.monotonic()
        self._proxy, self._hello = proxy, hello

    def forward(self):
        """Returns the node's response. It also works after the client has gone."""
        with self._proxy.exchange_greetings(self._hello) as (node, stream, _):
            node.sendall(encode_frame(self.request.SerializeToString()))
            return Response.FromString(read_frame(stream))


forward_attempt = Attempt.forward


def ignore_attempt(_attempt):
    return None


def drop_response(attempt):
    attempt.forward()
    attempt.connection.shutdown(socket.SHUT_RDWR)


def reject_with(status, **fields):
    return lambda _attempt: Response(status=status, message="injected", **fields)


class Proxy:
    """Each attempt runs the next element of faults, or default_fault once none is left, on a thread of its own.

    PROBE runs probe_fault instead, and RESOLVE resolve_fault. Pings and queries for routes pass.
    """

    def __init__(self, node_address, port=0):
        self.faults = []
        self.default_fault = self.probe_fault = self.resolve_fault = forward_attempt
        self.attempts = []
        self.connections = []
        self.node_address = node_address
        self._listener = socket.create_server(("127.0.0.1", port), backlog=1024)
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        self._start_thread(self._accept_connections)

    def close(self):
        for connection in (self._listener, *self.connections):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
            connection.close()

    @contextlib.contextmanager
    def exchange_greetings(self, hello):
        with socket.create_connection(self.node_address.split(":")) as node, node.makefile("rb") as stream:
            node.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            node.sendall(encode_frame(hello))
            yield node, stream, read_frame(stream)

    def _start_thread(self, function, *arguments):
        def run_function():
            with contextlib.suppress(OSError):  # Either side may close its connection.
                function(*arguments)

        threading.Thread(target=run_function, daemon=True).start()

    def _accept_connections(self):
        while True:
            connection, _ = self._listener.accept()
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.connections.append(connection)
            self._start_thread(self._serve_connection, connection)

    def _serve_connection(self, connection):
        mutex = threading.Lock()

        def run_fault(fault, attempt):
            if (response := fault(attempt)) is not None:
                response.call_id = attempt.request.call_id
                with mutex:
                    connection.sendall(encode_frame(response.SerializeToString()))

        with connection.makefile("rb") as stream:
            hello = read_frame(stream)
            with self.exchange_greetings(hello) as (_, _, greeting):
                connection.sendall(encode_frame(greeting))
            while True:
                attempt = Attempt(self, connection, hello, Request.FromString(read_frame(stream)))
                self._start_thread(run_fault, self._choose_fault(attempt), attempt)

    def _choose_fault(self, attempt):
        operation = attempt.request.operation
        if operation in UNDISTURBED_OPERATIONS:
            return forward_attempt
        if operation == protocol.OPERATION_PROBE:
            return self.probe_fault
        if operation == protocol.OPERATION_RESOLVE:
            return self.resolve_fault
        self.attempts.append(attempt)
        return self.faults.pop(0) if self.faults else self.default_fault


class SlowProxy(Proxy):
    """Passes bytes in order, and about 500 KB of responses a second on each connection."""

    def _serve_connection(self, connection):
        def copy_bytes(source, destination, delay_seconds):
            while chunk := source.recv(10_000):
                destination.sendall(chunk)
                time.sleep(delay_seconds)

        node = socket.create_connection(self.node_address.split(":"))
        self.connections.append(node)
        self._start_thread(copy_bytes, connection, node, 0)
        copy_bytes(node, connection, 0.02)
