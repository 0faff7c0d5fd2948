"""Connections, failover among endpoints, and the retries of unary calls."""

import contextlib
import math
import threading
from collections.abc import Sequence
from typing import TypeVar

import grpc
from google.protobuf.message import Message

from . import _errors
from ._clock import Deadline, read_clocks
from ._cluster import ClusterPin, Metadata
from ._failure import FailedAttempt, decode_rpc_error
from ._retry import RetryBudget, get_backoff
from ._unknown_writes import UnknownWrites

Response = TypeVar("Response", bound=Message)

# gRPC raises ValueError for a closed channel.
ATTEMPT_ERRORS = (grpc.RpcError, ValueError, _errors.WrongClusterError)
SERVICE_PATH = "/epochkv.v1.Store/"
_HEALTH_CHECK_PATH = "/grpc.health.v1.Health/Check"
_MAX_REQUEST_BYTES = 5 << 20
_FIRST_ATTEMPT_TIMEOUT_SECONDS = 1.0
_CHANNEL_OPTIONS = (
    ("grpc.max_receive_message_length", -1),
    # A failure's trailers can hold a key of 4 KiB several times.
    ("grpc.max_metadata_size", 128 << 10),
    ("grpc.enable_retries", 0),
    # Pings end the streams and the lock waits on a silent node. A node permits one ping per second.
    ("grpc.keepalive_time_ms", 2000),
    ("grpc.keepalive_timeout_ms", 2000),
    ("grpc.http2.ping_timeout_ms", 2000),
    ("grpc.http2.max_pings_without_data", 0),
    # Despite its name, this is the timeout of a connection attempt.
    ("grpc.min_reconnect_backoff_ms", 3000),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
)
# A key's owner decides these after it has looked up the idempotency key, so they cover the earlier attempts too.
FINAL_OUTCOMES = (_errors.NotFoundError, _errors.ConditionFailedError, _errors.LeaseHeldError, _errors.LeaseLostError)


class Endpoint:
    def __init__(self, address: str, tls: grpc.ChannelCredentials | None) -> None:
        self.address = address
        if tls is None:
            self.channel = grpc.insecure_channel(address, _CHANNEL_OPTIONS)
        else:
            self.channel = grpc.secure_channel(address, tls, _CHANNEL_OPTIONS)
        self._probe: grpc.Future | None = None

    def start_probe(self) -> None:
        """Keeps a call pending until the channel is connected or closed.

        A disconnected channel fails other calls at once. Without a pending call, grpcio 1.51 polls its sockets only
        every 5 s, so that each connection attempt can time out first.
        """
        if self._probe is None or self._probe.done():
            with contextlib.suppress(ValueError):  # The channel is closed.
                self._probe = self.channel.unary_unary(_HEALTH_CHECK_PATH).future(b"", wait_for_ready=True)


class Transport:
    """Sends every call to one endpoint, and moves to the next when an attempt fails there."""

    def __init__(
        self, addresses: Sequence[str], tls: grpc.ChannelCredentials | None, timeout: float, cluster: ClusterPin
    ) -> None:
        self.cluster = cluster
        self.timeout = timeout
        self.unknown_writes = UnknownWrites()
        self.closed = threading.Event()
        self._endpoints = [Endpoint(address, tls) for address in addresses]
        self._mutex = threading.Lock()
        self._budget = RetryBudget()
        self.endpoint = self._endpoints[0]

    def close(self) -> None:
        self.closed.set()
        for endpoint in self._endpoints:
            endpoint.channel.close()

    def record_failure(self, endpoint: Endpoint, metadata: Metadata, error: Exception) -> FailedAttempt:
        """Classifies one of ATTEMPT_ERRORS for an attempt with metadata, and fails over if endpoint is at fault."""
        if isinstance(error, grpc.RpcError):
            try:
                self.cluster.check_response(metadata, error.trailing_metadata())
            except _errors.WrongClusterError as mismatch:
                error = mismatch
        if isinstance(error, grpc.RpcError):
            attempt = decode_rpc_error(endpoint.address, error)
        elif isinstance(error, _errors.WrongClusterError):
            attempt = FailedAttempt(error, 0, is_discarded=True)
        elif self.closed.is_set():
            attempt = FailedAttempt(_errors.ClosedError("the client is closed"), 0)
        else:
            raise error
        self.fail_over(endpoint, attempt)
        return attempt

    def fail_over(self, endpoint: Endpoint, attempt: FailedAttempt) -> None:
        """Selects the endpoint after endpoint if attempt needs that, and no concurrent call has done it."""
        if not attempt.needs_failover:
            return
        with self._mutex:
            endpoint.start_probe()
            if endpoint is self.endpoint:
                self.endpoint = self._endpoints[(self._endpoints.index(endpoint) + 1) % len(self._endpoints)]

    def wait_for_retry(
        self, attempt: FailedAttempt, failure_count: int, deadline: Deadline, cancelled: threading.Event
    ) -> bool:
        """Waits for the pushback, the backoff and the budget. Returns False if no retry may start before deadline."""
        delay = attempt.pushback + get_backoff(failure_count)
        while attempt.is_retryable and delay < deadline.get_remaining():
            may_retry = cancelled.wait(delay) or self._budget.take_retry()
            if may_retry:
                return deadline.get_remaining() > 0
            delay = get_backoff(failure_count)
        return False

    def call(
        self,
        method: str,
        request: Message,
        response_type: type[Response],
        *,
        is_write: bool = True,
        is_idempotent: bool = True,
        is_waiting: bool = False,
        is_optional: bool = False,
        deadline: Deadline | None = None,
        headers: Metadata = (),
    ) -> Response:
        """Repeats request until it has an outcome or times out.

        Without is_idempotent, no attempt follows one that may have applied.
        With is_waiting, the call waits in the server, so an attempt has no timeout of its own.
        With is_optional, a node that lacks method gives an empty response.
        deadline replaces the client's timeout. Every attempt has headers.
        """
        payload = request.SerializeToString()
        if len(payload) > _MAX_REQUEST_BYTES:
            raise _errors.TooLargeError(f"the request has {len(payload)} bytes: the limit is {_MAX_REQUEST_BYTES}")
        deadline = deadline or Deadline(read_clocks(), self.timeout)
        attempt_timeout = math.inf if is_waiting or not is_idempotent else _FIRST_ATTEMPT_TIMEOUT_SECONDS
        failure_count, may_have_applied, may_retry = 0, False, True
        restore_count = self.cluster.restore_count
        while may_retry:
            endpoint, timeout = self.endpoint, min(attempt_timeout, deadline.get_remaining())
            attempt_start, metadata = read_clocks(), self.cluster.build_metadata() + headers
            try:
                send = endpoint.channel.unary_unary(SERVICE_PATH + method)
                response, call = send.with_call(payload, timeout if timeout < math.inf else None, metadata)
                self.cluster.check_response(metadata, call.initial_metadata())
            except ATTEMPT_ERRORS as error:
                attempt = self.record_failure(endpoint, metadata, error)
            else:
                self._budget.record_success()
                return response_type.FromString(response)
            if attempt.is_unimplemented and is_optional:
                return response_type()
            failure_count += 1
            may_have_applied |= is_write and attempt.may_have_applied
            if may_have_applied and self.cluster.restore_count != restore_count:
                # The successor can have the write, but not its idempotency key.
                raise _errors.OutcomeUnknownError(f"the write may have applied before a restore: {attempt.error}")
            if may_have_applied and not is_idempotent:
                break
            attempt_timeout = max(attempt_timeout, 2 * attempt_start.get_elapsed())
            may_retry = self.wait_for_retry(attempt, failure_count, deadline, self.closed)
        raise get_call_error(attempt.error, may_have_applied=may_have_applied)


def get_call_error(last_error: _errors.Error, *, may_have_applied: bool) -> _errors.Error:
    """Returns the error of a whole call, given that of its last attempt."""
    if may_have_applied and not isinstance(last_error, FINAL_OUTCOMES):
        return _errors.OutcomeUnknownError(f"the write may have applied: {last_error}")
    if isinstance(last_error, _errors.OutcomeUnknownError):
        return _errors.UnavailableError(str(last_error))
    return last_error
