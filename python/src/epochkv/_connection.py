"""The gRPC channels to one node."""

import contextlib
import ctypes
import enum
import math
import threading
import time

import grpc

_HEALTH_CHECK_PATH = "/grpc.health.v1.Health/Check"
_UNANSWERED_CODES = (grpc.StatusCode.DEADLINE_EXCEEDED, grpc.StatusCode.UNAVAILABLE, grpc.StatusCode.CANCELLED)
_CHANNEL_OPTIONS = (
    ("grpc.max_receive_message_length", -1),
    # A failure's trailers can hold a key of 4 KiB several times.
    ("grpc.max_metadata_size", 128 << 10),
    ("grpc.enable_retries", 0),
    # By default, all channels of a process to one address share a connection.
    ("grpc.use_local_subchannel_pool", 1),
    # Pings end the streams and the lock waits on a silent node. A node permits one ping per second.
    ("grpc.keepalive_time_ms", 2000),
    ("grpc.keepalive_timeout_ms", 2000),
    ("grpc.http2.ping_timeout_ms", 2000),
    ("grpc.http2.max_pings_without_data", 0),
    # Despite its name, this is the timeout of a connection attempt.
    ("grpc.min_reconnect_backoff_ms", 3000),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    # A node can return under its name on a new address. The default of 30 s exceeds a lease's TTL.
    ("grpc.dns_min_time_between_resolutions_ms", 1000),
)


class Traffic(enum.Enum):
    """Each kind has its own connection, so that neither a proxy's limit on streams nor large values delay a renewal."""

    LEASES = enum.auto()
    WAITS = enum.auto()
    OTHERS = enum.auto()


class Connection:
    """Carries one kind of traffic to the endpoint with endpoint_index. It connects at its first call."""

    def __init__(
        self, address: str, tls: grpc.ChannelCredentials | None, endpoint_index: int, traffic: Traffic
    ) -> None:
        self.address = address
        self.endpoint_index = endpoint_index
        self.traffic = traffic
        self.answer_time = -math.inf
        """The time.monotonic() of the last answer that came from a key's owner."""
        self._tls = tls
        self._probe_mutex = threading.Lock()
        self._probe: threading.Thread | None = None
        self.channel = self._open_channel()

    def record_answer(self) -> None:
        self.answer_time = time.monotonic()

    def abandon_channel(self) -> None:
        """Replaces a channel whose thread grpcio could not start. Its streams, and its close, would never return."""
        # Its destructor closes it, also at the interpreter's exit, so it gets a reference that is never dropped.
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(self.channel))
        self.channel = self._open_channel()

    def is_responsive(self, timeout: float) -> bool:
        """Reports whether a health check, which needs no other node, gets any answer within timeout."""
        try:
            self.channel.unary_unary(_HEALTH_CHECK_PATH)(b"", timeout)
        except (grpc.RpcError, ValueError) as error:
            return isinstance(error, grpc.RpcError) and error.code() not in _UNANSWERED_CODES
        return True

    def start_probe(self) -> None:
        """Keeps a call pending until the channel is connected or closed.

        A disconnected channel fails other calls at once. Without a pending call, grpcio 1.51 polls its sockets only
        every 5 s, so that each connection attempt can time out first.
        """
        with self._probe_mutex:
            if self._probe is None or not self._probe.is_alive():
                self._probe = threading.Thread(target=self._check_health, name="epochkv-probe", daemon=True)
                with contextlib.suppress(RuntimeError):  # The next failure starts another.
                    self._probe.start()

    def _check_health(self) -> None:
        with contextlib.suppress(grpc.RpcError, ValueError):  # gRPC raises ValueError for a closed channel.
            self.channel.unary_unary(_HEALTH_CHECK_PATH)(b"", wait_for_ready=True)

    def _open_channel(self) -> grpc.Channel:
        if self._tls is None:
            return grpc.insecure_channel(self.address, _CHANNEL_OPTIONS)
        return grpc.secure_channel(self.address, self._tls, _CHANNEL_OPTIONS)
