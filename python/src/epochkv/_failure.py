"""The conversion of gRPC failures to exceptions."""

import math
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any, cast

import grpc
from google.protobuf import any_pb2, empty_pb2, unknown_fields

from . import _errors
from ._entry import decode_entry
from .api.service_pb2 import Failure

_ERROR_TYPES: dict[int, type[_errors.Error]] = {
    Failure.UNAVAILABLE: _errors.UnavailableError,
    Failure.OVERLOADED: _errors.OverloadedError,
    Failure.QUOTA_EXCEEDED: _errors.QuotaExceededError,
    Failure.NOT_FOUND: _errors.NotFoundError,
    Failure.CONDITION_FAILED: _errors.ConditionFailedError,
    Failure.LEASE_HELD: _errors.LeaseHeldError,
    Failure.LEASE_LOST: _errors.LeaseLostError,
    Failure.HISTORY_LOST: _errors.HistoryLostError,
    Failure.INVALID: _errors.InvalidError,
    Failure.TOO_LARGE: _errors.TooLargeError,
    Failure.PERMISSION_DENIED: _errors.PermissionDeniedError,
    Failure.WRONG_CLUSTER: _errors.WrongClusterError,
    Failure.PERMIT_REQUIRED: _errors.StalePermitError,
}
# The number of the field `details` of google.rpc.Status.
_STATUS_DETAILS_FIELD = 3
# Only this text shows that gRPC had no connection for a call. With any other text the outcome counts as unknown.
_UNSENT_PREFIXES = ("failed to connect to all addresses", "DNS resolution failed", "errors resolving")


@dataclass(frozen=True)
class FailedAttempt:
    """pushback is the server's minimum delay before a retry, in seconds. Infinity forbids the retry."""

    error: _errors.Error
    pushback: float
    is_discarded: bool = False
    """Whether a node has answered, but from a cluster that the client has left or never joined."""
    is_outcome_expired: bool = False

    @property
    def may_have_applied(self) -> bool:
        return self.is_discarded or isinstance(self.error, _errors.OutcomeUnknownError)

    @property
    def needs_failover(self) -> bool:
        return isinstance(self.error, _errors.UnavailableError | _errors.OutcomeUnknownError)

    @property
    def is_retryable(self) -> bool:
        return self.needs_failover or isinstance(self.error, _errors.OverloadedError)


def decode_failure(failure: Failure) -> _errors.Error:
    error = _ERROR_TYPES.get(failure.reason, _errors.OutcomeUnknownError)(failure.message)
    error.is_lease_lost = failure.reason == Failure.LEASE_LOST
    if isinstance(error, _errors.StalePermitError):
        error.permit = failure.permit
    if failure.HasField("current"):
        error.current = decode_entry(failure.current)
    if failure.HasField("failed_condition"):
        error.failed_condition = failure.failed_condition
    return error


def decode_rpc_error(address: str, rpc_error: grpc.RpcError) -> FailedAttempt:
    failure = _find_failure(_get_trailers(rpc_error).get("grpc-status-details-bin", b""))
    if failure is None:
        details = rpc_error.details() or ""
        is_unsent = rpc_error.code() == grpc.StatusCode.UNAVAILABLE and details.startswith(_UNSENT_PREFIXES)
        failure = Failure(
            reason=Failure.UNAVAILABLE if is_unsent else Failure.OUTCOME_UNKNOWN,
            message=f"{address}: {rpc_error.code().name}: {details}",
        )
    error = decode_failure(failure)
    error.is_lease_lost |= _get_trailers(rpc_error).get("epochkv-lease-lost") is not None
    is_outcome_expired = "epochkv-outcome-expired" in _get_trailers(rpc_error)
    pushback = math.inf if is_outcome_expired else get_pushback(rpc_error)
    return FailedAttempt(error, pushback, is_outcome_expired=is_outcome_expired)


def get_pushback(call: grpc.Call | grpc.RpcError) -> float:
    """Returns the pushback of a finished call in seconds, or infinity for a negative or malformed one."""
    milliseconds = str(_get_trailers(call).get("grpc-retry-pushback-ms", "0"))
    return int(milliseconds) / 1000 if milliseconds.isdecimal() else math.inf


def _get_trailers(call: grpc.Call | grpc.RpcError) -> dict[str, Any]:
    return dict(cast("Iterable[tuple[str, Any]]", call.trailing_metadata() or ()))


def _find_failure(status: bytes) -> Failure | None:
    """Returns the Failure in an encoded google.rpc.Status, whose class neither grpcio nor protobuf includes."""
    fields = unknown_fields.UnknownFieldSet(empty_pb2.Empty.FromString(status))
    for field in cast("Iterable[Any]", fields):
        if field.field_number == _STATUS_DETAILS_FIELD:
            detail = any_pb2.Any.FromString(field.data)
            if detail.TypeName() == Failure.DESCRIPTOR.full_name:
                return Failure.FromString(detail.value)
    return None
