"""Writes that apply at most once and overwrite no later one, however late an attempt arrives."""

import uuid

from ._clock import Deadline, read_clocks
from ._connection import Traffic
from ._entry import encode_key
from ._errors import (
    InvalidError,
    NotAppliedError,
    OutcomeUnknownError,
    QuotaExceededError,
    StalePermitError,
    TooLargeError,
    UnavailableError,
    reject_empty,
)
from ._transport import FINAL_OUTCOMES, Response, Transport, get_traffic
from .api import service_pb2

KeyWrite = (
    service_pb2.PutRequest
    | service_pb2.DeleteRequest
    | service_pb2.CommitRequest
    | service_pb2.ResetFenceRequest
    | service_pb2.AcquireLeaseRequest
    | service_pb2.RenewLeaseRequest
    | service_pb2.ReleaseLeaseRequest
    | service_pb2.RevokeLeaseRequest
)

# A server keeps an outcome for this long beyond the 10 minutes in which a caller may start a repetition.
_GRACE_PERIOD_SECONDS = 60


def send_write(
    transport: Transport,
    method: str,
    request: KeyWrite,
    response_type: type[Response],
    key: str | None,
    idempotency_key: str | None = None,
) -> Response:
    """Completes request, which writes key or a key of its tag, and repeats it until it has an outcome or times out.

    key is None for an empty transaction. idempotency_key is the caller's own, which an earlier call may have used.
    """
    reject_empty(idempotency_key=idempotency_key)
    request.idempotency_key = idempotency_key or uuid.uuid4().hex
    deadline = Deadline(read_clocks(), transport.timeout)
    request.permit = transport.unknown_writes.get_permit(key, request.idempotency_key)
    try:
        # An overloaded node sheds reads but no release. The token keeps a late attempt from applying, and the release
        # from being overwritten.
        if key is None or isinstance(request, service_pb2.ReleaseLeaseRequest):
            return transport.call(method, request, response_type, deadline=deadline)
        transport.resolve_writes(key, deadline)
        request.permit = request.permit or _fetch_permit(transport, key, deadline, get_traffic(method), idempotency_key)
        while True:
            try:
                return transport.call(method, request, response_type, deadline=deadline)
            except StalePermitError as error:
                if deadline.get_remaining() == 0:
                    raise UnavailableError("other writes of the key have overtaken every attempt") from error
                request.permit = error.permit
            # A resolution would keep the caller from repeating its own idempotency key.
            if idempotency_key is None and transport.unordered_writes.has_room():
                return _send_unordered(transport, method, request, response_type, key, deadline)
    except OutcomeUnknownError:
        if idempotency_key and request.permit:
            transport.unknown_writes.add_write(key, idempotency_key, request.permit)
        raise
    except NotAppliedError as error:
        if isinstance(error, QuotaExceededError) and request.permit:
            # The owner has stored the rejection, and repeats it for every attempt with this or an older permit.
            transport.unknown_writes.remove_write(key, request.idempotency_key)
            raise
        if idempotency_key is None or isinstance(error, (*FINAL_OUTCOMES, InvalidError, TooLargeError)):
            raise
        raise OutcomeUnknownError(f"an earlier call with this idempotency_key may have applied: {error}") from error


def _send_unordered(
    transport: Transport, method: str, request: KeyWrite, response_type: type[Response], key: str, deadline: Deadline
) -> Response:
    """Sends request so that no other write of key rejects it. If it ends as unknown, the next write resolves it."""
    headers = (("epochkv-unordered", "true"),)
    try:
        return transport.call(method, request, response_type, deadline=deadline, headers=headers)
    except NotAppliedError:
        raise
    except BaseException:
        transport.unordered_writes.add_write(key, request.idempotency_key, request.permit)
        raise


def _fetch_permit(
    transport: Transport, key: str, deadline: Deadline, traffic: Traffic, idempotency_key: str | None
) -> str:
    request, restore_count = service_pb2.PermitRequest(key_bytes=encode_key(key)), transport.cluster.restore_count
    response = transport.call(
        "GetPermit", request, service_pb2.Permit, is_write=False, deadline=deadline, traffic=traffic
    )
    is_restored = transport.cluster.restore_count != restore_count
    if idempotency_key and (is_restored or deadline.start.get_elapsed() > _GRACE_PERIOD_SECONDS):
        raise OutcomeUnknownError("the outcome of an earlier call with this idempotency_key may have been dropped")
    return response.permit
