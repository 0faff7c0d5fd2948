"""Server streams that resume on another endpoint: watches and election observers."""

import collections
import contextlib
import dataclasses
import math
import threading
import time
from typing import Self

import grpc

from ._clock import Deadline, read_clocks
from ._connection import Connection, Traffic
from ._endpoints import Route
from ._entry import Entry, Event, EventType, decode_entry, encode_key
from ._errors import OverloadedError, UnavailableError
from ._failure import FailedAttempt
from ._process import is_forked
from ._renewer import Renewer
from ._retry import get_backoff
from ._transport import ATTEMPT_ERRORS, SERVICE_PATH, Transport, get_call_error
from .api import service_pb2

# A stream's rejections count as consecutive if they are at most this far apart.
_MAX_REJECTION_INTERVAL_SECONDS = 30.0


class _Stream:
    """A stream that sends its request again after each retryable failure."""

    def __init__(
        self,
        transport: Transport,
        renewer: Renewer,
        method: str,
        request: service_pb2.WatchRequest | service_pb2.GetRequest,
    ) -> None:
        self._transport = transport
        self._renewer = renewer
        self._path = SERVICE_PATH + method
        self._request = request
        self._connection = transport.endpoints.get_connection(Traffic.WAITS)
        self._metadata = transport.cluster.build_metadata()
        self._mutex = threading.Lock()
        self._closed = threading.Event()
        self._call: grpc.Call | None = None
        # True from the wait for a response until the subclass has stored it. An exception in between leaves it set.
        self._is_response_pending = False
        self._last_failure = "no response"
        self._rejection_count = 0
        self._rejection_time = -math.inf

    def close(self) -> None:
        """Ends the iteration. Any thread may call it."""
        if is_forked():
            return
        with self._mutex:
            self._closed.set()
            if self._call is not None:
                self._call.cancel()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __iter__(self) -> Self:
        return self

    def _record_rejection(self, attempt: FailedAttempt) -> FailedAttempt:
        """Adds a backoff that a response does not reset, since a node can start each call and then reject it."""
        now = time.monotonic()
        is_consecutive = now - self._rejection_time <= _MAX_REJECTION_INTERVAL_SECONDS
        self._rejection_count, self._rejection_time = self._rejection_count + 1 if is_consecutive else 1, now
        return dataclasses.replace(attempt, pushback=max(attempt.pushback, get_backoff(self._rejection_count)))

    def _select_connection(self, route: Route, *, is_rejected: bool) -> Connection:
        """Tries the endpoints in turn from the second rejection on, because each node has its own limits on watches."""
        endpoints = self._transport.endpoints
        selected_index = route.choose_connection().endpoint_index
        offset = self._rejection_count - 1 if is_rejected else 0
        return endpoints.get_connection(Traffic.WAITS, (selected_index + offset) % endpoints.count)

    def _open_call(self, route: Route, *, is_rejected: bool) -> grpc.Call:
        with self._mutex:
            if self._closed.is_set():
                raise StopIteration
            if self._call is None:
                self._connection = self._select_connection(route, is_rejected=is_rejected)
                self._metadata = self._transport.cluster.build_metadata()
                send = self._connection.channel.unary_stream(self._path)
                try:
                    self._call = send(self._request.SerializeToString(), metadata=self._metadata)
                except RuntimeError:
                    self._connection.abandon_channel()
                    raise
            return self._call

    def _discard_call(self) -> None:
        with self._mutex:
            call, self._call = self._call, None
            if call is not None:
                call.cancel()

    def _receive_response(self) -> bytes:
        """Raises StopIteration once the stream is closed. The caller clears _is_response_pending."""
        if self._is_response_pending:
            self._discard_call()  # A new call repeats the lost response.
        self._is_response_pending = True
        retries, may_retry, is_rejected = self._transport.start_retries(self._closed), True, False
        route = Route(self._transport.endpoints, Traffic.WAITS)
        while may_retry:
            try:
                call = self._open_call(route, is_rejected=is_rejected)
                with self._transport.waits.track_wait(self._connection, self._request):
                    response = next(call, None)
                if response is not None:
                    self._transport.cluster.check_response(self._metadata, call.initial_metadata())
                    route.record_success(self._connection)
                    retries.record_success()
                    return bytes(response)
                attempt = FailedAttempt(UnavailableError("the server ended the stream"), 0)
            except ATTEMPT_ERRORS as error:
                if self._closed.is_set():
                    raise StopIteration from None
                attempt = self._transport.classify_failure(self._connection, self._metadata, error)
                self._transport.fail_over(route, self._connection, attempt, self._request)
            except BaseException:
                # After a signal handler's exception, the call has a pending receive, or has lost a response.
                self._discard_call()
                raise
            self._discard_call()
            self._last_failure = str(attempt.error)
            if is_rejected := isinstance(attempt.error, OverloadedError):
                attempt = self._record_rejection(attempt)
            may_retry = retries.wait_for_retry(attempt, Deadline(read_clocks(), math.inf))
        raise get_call_error(attempt.error, may_have_applied=False)


class Watch(_Stream):
    """An iterator of events with no gap. It raises HistoryLostError if it cannot continue without one."""

    def __init__(self, transport: Transport, renewer: Renewer, request: service_pb2.WatchRequest) -> None:
        super().__init__(transport, renewer, "Watch", request)
        self._watch_request = request
        self._events: collections.deque[Event] = collections.deque()
        self._previous_cursor = request.cursor

    @property
    def cursor(self) -> str:
        """Resumes the watch with no gap. It can repeat returned events that arrived together with unreturned ones."""
        return self._previous_cursor if self._events else self._watch_request.cursor

    def __next__(self) -> Event:
        while not self._events:
            self._receive_events()
        # CPython can run a signal handler after a call such as popleft(), but not between del and return.
        event = self._events[0]
        del self._events[0]
        return event

    def _wait_for_start(self) -> None:
        timeout = self._transport.timeout
        timer = threading.Timer(timeout, self.close)
        timer.start()
        try:
            with contextlib.suppress(StopIteration):
                self._receive_events()
        finally:
            timer.cancel()
            timer.join()
        if self._closed.is_set():
            raise UnavailableError(f"the watch did not start within {timeout} s: {self._last_failure}")

    def _receive_events(self) -> None:
        response = service_pb2.WatchResponse.FromString(self._receive_response())
        events: collections.deque[Event] = collections.deque()
        for change in response.events:
            event = Event(EventType(change.type), decode_entry(change.entry), change.is_revocation)
            self._renewer.observe_entry(event.entry, is_removal=event.is_removal)
            events.append(event)
        self._previous_cursor = self._watch_request.cursor
        self._events, self._watch_request.cursor, self._is_response_pending = events, response.cursor, False


class LeaderObserver(_Stream):
    """An iterator of an election's states: the leader's entry, or None while there is no leader."""

    def __init__(self, transport: Transport, renewer: Renewer, key: str) -> None:
        super().__init__(transport, renewer, "ObserveLeader", service_pb2.GetRequest(key_bytes=encode_key(key)))
        self._last_state: tuple[int, bytes] | None = None
        # An absence has no version, so it concerns only a handle that is known to precede it.
        self._earlier_lease = renewer.get_lease(key)

    def __next__(self) -> Entry | None:
        while True:
            entry = decode_entry(service_pb2.Entry.FromString(self._receive_response()))
            self._renewer.observe_entry(entry)
            lease = self._renewer.get_lease(entry.key)
            if lease and lease.token == entry.token:
                self._earlier_lease = lease
            elif lease and lease is self._earlier_lease:
                lease._end("an observer found another leader or none")
            previous_state, self._last_state = self._last_state, (entry.token, entry.value)
            self._is_response_pending = False
            if self._last_state != previous_state:  # A resumed stream starts with the current state.
                return entry if entry.token else None
