"""Writes that apply at most once, however often they are retried and however late an attempt arrives."""

import contextlib
import uuid

from ._clock import Deadline, read_clocks
from ._cluster import Metadata
from ._connection import Traffic
from ._entry import encode_key
from ._errors import (
    InvalidError,
    NotAppliedError,
    OutcomeUnknownError,
    OverloadedError,
    QuotaExceededError,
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
# This seen version vouches for no time, but still lets the owner return a stored outcome.
_OLDEST_SEEN_VERSION = 1
# A release waits this long for its seen version, or for half its timeout if that is shorter.
_RELEASE_READ_SECONDS = 1.5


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
    deadline, restore_count = Deadline(read_clocks(), transport.timeout), transport.cluster.restore_count
    seen_version = transport.unknown_writes.get_seen_version(key, request.idempotency_key)
    try:
        if key is not None and isinstance(request, service_pb2.ReleaseLeaseRequest):
            # An overloaded node sheds reads but no release, whose token already keeps a late attempt from applying.
            with contextlib.suppress(OverloadedError, UnavailableError):
                read_deadline = Deadline(deadline.start, min(transport.timeout / 2, _RELEASE_READ_SECONDS))
                seen_version = _fetch_seen_version(transport, key, read_deadline, get_traffic(method))
        elif key is not None and not seen_version:
            seen_version = _fetch_seen_version(transport, key, deadline, get_traffic(method))
            may_be_too_new = deadline.start.get_elapsed() > _GRACE_PERIOD_SECONDS
            if idempotency_key and (may_be_too_new or transport.cluster.restore_count != restore_count):
                seen_version = _OLDEST_SEEN_VERSION
        headers: Metadata = (("epochkv-seen-version", str(seen_version)),) if seen_version else ()
        return transport.call(method, request, response_type, deadline=deadline, headers=headers)
    except OutcomeUnknownError:
        if idempotency_key:
            transport.unknown_writes.add_write(key, idempotency_key, seen_version)
        raise
    except NotAppliedError as error:
        if isinstance(error, QuotaExceededError) and seen_version:
            # The owner has stored the rejection, and repeats it for every attempt with this or an older seen version.
            transport.unknown_writes.remove_write(key, request.idempotency_key)
            raise
        if idempotency_key is None or isinstance(error, (*FINAL_OUTCOMES, InvalidError, TooLargeError)):
            raise
        raise OutcomeUnknownError(f"an earlier call with this idempotency_key may have applied: {error}") from error


def _fetch_seen_version(transport: Transport, key: str, deadline: Deadline, traffic: Traffic) -> int:
    """Returns 0 if the node is older than 0.3.0."""
    request = service_pb2.GetRequest(key_bytes=encode_key(key))
    response = transport.call(
        "GetSeenVersion",
        request,
        service_pb2.SeenVersion,
        is_write=False,
        is_optional=True,
        deadline=deadline,
        traffic=traffic,
    )
    return response.seen_version
