"""The attempts of calls, and the retries of unary ones."""

import math
import threading
from collections.abc import Sequence
from typing import TypeVar

import grpc
from google.protobuf.message import Message

from . import _errors
from ._clock import Deadline, read_clocks
from ._cluster import ClusterPin, Metadata
from ._connection import Connection, Traffic
from ._endpoints import Endpoints, Route
from ._failure import FailedAttempt, decode_rpc_error
from ._process import check_process, claim_process, release_process
from ._retry import Retries, RetryBudget
from ._search import EndpointSearch, choose_probe_key
from ._unknown_writes import UnknownWrites
from ._unordered_writes import UnorderedWrites
from ._wait_monitor import WaitMonitor
from .api import service_pb2

Response = TypeVar("Response", bound=Message)

# gRPC raises ValueError for a closed channel.
ATTEMPT_ERRORS = (grpc.RpcError, ValueError, _errors.WrongClusterError)
SERVICE_PATH = "/epochkv.v1.Store/"
_MAX_REQUEST_BYTES = 5 << 20
_FIRST_ATTEMPT_TIMEOUT_SECONDS = 1.0
# An attempt with more time has no deadline, because grpcio fails at once on one that overflows its clock.
_MAX_ATTEMPT_TIMEOUT_SECONDS = 365 * 24 * 3600
_LEASE_METHODS = ("AcquireLease", "RenewLease", "BatchRenew", "ReleaseLease")
_WAITING_METHODS = ("Lock", "Watch", "ObserveLeader")
# A key's owner decides these after it has looked up the idempotency key, so they cover the earlier attempts too.
FINAL_OUTCOMES = (
    _errors.NotFoundError,
    _errors.ConditionFailedError,
    _errors.LeaseHeldError,
    _errors.LeaseLostError,
    _errors.StalePermitError,
)


def get_traffic(method: str) -> Traffic:
    if method in _LEASE_METHODS:
        return Traffic.LEASES
    return Traffic.WAITS if method in _WAITING_METHODS else Traffic.OTHERS


def encode_request(request: Message) -> bytes:
    payload = request.SerializeToString()
    if len(payload) > _MAX_REQUEST_BYTES:
        raise _errors.TooLargeError(f"the request has {len(payload)} bytes: the limit is {_MAX_REQUEST_BYTES}")
    return payload


class Transport:
    """Sends every call to one endpoint, and moves to another that serves a key for which an attempt has failed."""

    def __init__(
        self, addresses: Sequence[str], tls: grpc.ChannelCredentials | None, timeout: float, cluster: ClusterPin
    ) -> None:
        self._claim = claim_process()
        self.cluster = cluster
        self.timeout = timeout
        self.unknown_writes = UnknownWrites()
        self.unordered_writes = UnorderedWrites()
        self.endpoints = Endpoints(addresses, tls)
        self.closed = self.endpoints.closed
        self.search = EndpointSearch(self)
        self.waits = WaitMonitor(self)
        self._budget = RetryBudget()

    def close(self) -> None:
        self.endpoints.close()
        release_process(self._claim)

    def start_retries(self, cancelled: threading.Event) -> Retries:
        """Must precede the first attempt of a call. cancelled ends its waits."""
        check_process()
        return Retries(self._budget, cancelled)

    def classify_failure(self, connection: Connection, metadata: Metadata, error: Exception) -> FailedAttempt:
        """Classifies one of ATTEMPT_ERRORS for an attempt with metadata."""
        if isinstance(error, grpc.RpcError):
            try:
                self.cluster.check_response(metadata, error.trailing_metadata())
            except _errors.WrongClusterError as mismatch:
                error = mismatch
        if isinstance(error, grpc.RpcError):
            attempt = decode_rpc_error(connection.address, error)
        elif isinstance(error, _errors.WrongClusterError):
            attempt = FailedAttempt(error, 0, is_discarded=True)
        elif self.closed.is_set():
            attempt = FailedAttempt(_errors.ClosedError("the client is closed"), 0)
        elif "closed" in str(error):
            attempt = FailedAttempt(_errors.UnavailableError(f"{connection.address}: the channel was reset"), 0)
        else:
            raise error
        return attempt

    def fail_over(self, route: Route, connection: Connection, attempt: FailedAttempt, request: Message) -> None:
        """If the node can be at fault, moves route off connection, and seeks an endpoint that serves request's key."""
        if attempt.needs_failover:
            route.record_failure(connection)
            connection.start_probe()
            self.search.start_search(connection.traffic, choose_probe_key(request))

    def send_attempt(
        self, connection: Connection, method: str, payload: bytes, timeout: float, metadata: Metadata
    ) -> tuple[bytes, grpc.Call]:
        """Raises one of ATTEMPT_ERRORS, which the caller must pass to classify_failure."""
        send = connection.channel.unary_unary(SERVICE_PATH + method)
        response, call = send.with_call(payload, timeout if timeout < _MAX_ATTEMPT_TIMEOUT_SECONDS else None, metadata)
        self.cluster.check_response(metadata, call.initial_metadata())
        return response, call

    def probe_key(self, connection: Connection, key: bytes, timeout: float) -> bool | None:
        """Reports whether the node reaches the owner of key, or returns None if its answer does not tell."""
        payload, metadata = encode_request(service_pb2.PermitRequest(key_bytes=key)), self.cluster.build_metadata()
        try:
            self.send_attempt(connection, "GetPermit", payload, timeout, metadata)
        except ATTEMPT_ERRORS as error:
            if not self.classify_failure(connection, metadata, error).needs_failover:
                return None
            connection.start_probe()
            return False
        connection.record_answer()
        return True

    def call(
        self,
        method: str,
        request: Message,
        response_type: type[Response],
        *,
        is_write: bool = True,
        is_idempotent: bool = True,
        deadline: Deadline | None = None,
        headers: Metadata = (),
        traffic: Traffic | None = None,
    ) -> Response:
        """Repeats request until it has an outcome or times out.

        Without is_idempotent, no attempt follows one that may have applied.
        deadline replaces the client's timeout. Every attempt has headers. traffic replaces that of method.
        """
        payload = encode_request(request)
        deadline = deadline or Deadline(read_clocks(), self.timeout)
        attempt_timeout = _FIRST_ATTEMPT_TIMEOUT_SECONDS if is_idempotent else math.inf
        retries, may_have_applied, may_retry = self.start_retries(self.closed), False, True
        restore_count = self.cluster.restore_count
        route = Route(self.endpoints, traffic or get_traffic(method))
        while may_retry:
            connection = route.choose_connection()
            timeout = min(attempt_timeout, deadline.get_remaining())
            attempt_start, metadata = read_clocks(), self.cluster.build_metadata() + headers
            try:
                response, _ = self.send_attempt(connection, method, payload, timeout, metadata)
            except ATTEMPT_ERRORS as error:
                attempt = self.classify_failure(connection, metadata, error)
            else:
                route.record_success(connection)
                retries.record_success()
                return response_type.FromString(response)
            if attempt.is_outcome_expired and method == "ResolveWrite":
                return response_type()  # Every attempt of that write gets the same answer, and applies nothing.
            if isinstance(attempt.error, FINAL_OUTCOMES):
                route.record_success(connection)
                retries.record_success()
            self.fail_over(route, connection, attempt, request)
            may_have_applied |= is_write and attempt.may_have_applied
            if may_have_applied and self.cluster.restore_count != restore_count:
                # The successor can have the write, but not its idempotency key.
                raise _errors.OutcomeUnknownError(f"the write may have applied before a restore: {attempt.error}")
            if may_have_applied and not is_idempotent:
                break
            attempt_timeout = max(attempt_timeout, 2 * attempt_start.get_elapsed())
            may_retry = retries.wait_for_retry(attempt, deadline)
        raise get_call_error(attempt.error, may_have_applied=may_have_applied)

    def resolve_writes(self, key: str | None, deadline: Deadline | None = None) -> None:
        """Must precede a write of key, or a bulk removal for None."""
        for resolution in self.unordered_writes.list_resolutions(key):
            self.call("ResolveWrite", resolution, service_pb2.Resolution, is_write=False, deadline=deadline)
            self.unordered_writes.remove_write(resolution.idempotency_key)


def get_call_error(last_error: _errors.Error, *, may_have_applied: bool) -> _errors.Error:
    """Returns the error of a whole call, given that of its last attempt."""
    if may_have_applied and not isinstance(last_error, FINAL_OUTCOMES):
        return _errors.OutcomeUnknownError(f"the write may have applied: {last_error}")
    if isinstance(last_error, _errors.OutcomeUnknownError):
        return _errors.UnavailableError(str(last_error))
    return last_error
