"""The wait for a lock, through failures of the nodes that relay it."""

import collections
import uuid

from ._clock import Deadline, read_clocks
from ._cluster import Metadata
from ._connection import Traffic
from ._endpoints import Route
from ._errors import LeaseLostError, UnavailableError
from ._failure import FailedAttempt
from ._transport import ATTEMPT_ERRORS, Transport, encode_request, get_call_error
from .api import service_pb2

# A node accepts this many values of epochkv-withdrawn-waiter.
_MAX_WITHDRAWAL_COUNT = 4
# An attempt that has lasted this long was no futile retry.
_ESTABLISHED_SECONDS = 5.0


class LockWait:
    """Each attempt names its waiter, and withdraws the earlier ones. A dead node would leave them in the queue."""

    def __init__(self, transport: Transport, request: service_pb2.LockRequest, deadline: Deadline) -> None:
        self._transport = transport
        self._request = request
        self._payload = encode_request(request)
        self._deadline = deadline
        self._earlier_ids: collections.deque[str] = collections.deque(maxlen=_MAX_WITHDRAWAL_COUNT)

    def wait_for_grant(self) -> service_pb2.Entry:
        """Gives up any earlier grant. A grant whose response is lost has no holder, so no outcome is unknown."""
        transport = self._transport
        retries = transport.start_retries(transport.closed)
        route = Route(transport.endpoints, Traffic.WAITS)
        while True:
            connection, start_time = route.choose_connection(), read_clocks()
            waiter_id = uuid.uuid4().hex
            metadata = self._build_metadata(waiter_id)
            try:
                with transport.waits.track_wait(connection, self._request):
                    timeout = self._deadline.get_remaining()
                    response, _ = transport.send_attempt(connection, "Lock", self._payload, timeout, metadata)
            except ATTEMPT_ERRORS as error:
                attempt = transport.classify_failure(connection, metadata, error)
                transport.fail_over(route, connection, attempt, self._request)
            else:
                route.record_success(connection)
                retries.record_success()
                self._earlier_ids.append(waiter_id)
                return service_pb2.Entry.FromString(response)
            if attempt.may_have_applied:
                self._earlier_ids.append(waiter_id)
            if isinstance(attempt.error, LeaseLostError):
                attempt = FailedAttempt(UnavailableError(f"the waiter has expired: {attempt.error}"), 0)
            if start_time.get_elapsed() > _ESTABLISHED_SECONDS:
                retries.record_success()
            if not retries.wait_for_retry(attempt, self._deadline):
                raise get_call_error(attempt.error, may_have_applied=False)

    def _build_metadata(self, waiter_id: str) -> Metadata:
        withdrawals = [("epochkv-withdrawn-waiter", earlier_id) for earlier_id in self._earlier_ids]
        return (*self._transport.cluster.build_metadata(), ("epochkv-waiter", waiter_id), *withdrawals)
