"""The connection to one address, with its health and its flow control."""

import asyncio
import collections
import math
import random
import ssl
import time
from typing import TYPE_CHECKING

from .._errors import Error, PermissionDeniedError, TooLargeError, UnavailableError
from ..api import protocol_pb2 as protocol
from ..api.connection_pb2 import Hello
from ..api.request_pb2 import Request, Response
from .budget import Query
from .call import BACKGROUND_QUEUE, POLL_QUEUE, QUEUES, RENEWAL_QUEUE, Call
from .connection import MAX_FRAME_BYTES, Connection, open_connection

if TYPE_CHECKING:
    from .router import Router

OVERDUE_SECONDS = 0.2
_HELLO = Hello(protocol_version=3).SerializeToString()
_DIAL_TIMEOUT_SECONDS = 10.0
_DRAIN_SECONDS = 15.0
_PING_TIMEOUT_SECONDS = 0.15
# After a window, a pause or an isolation, delays are more likely from load, so a ping and its timeout come later.
BUSY_SECONDS, _BUSY_DELAY_SECONDS = 10.0, 1.0
_MAX_PING_INTERVAL_SECONDS = 4.0
_ROUND_TRIP_LIFETIME_SECONDS = 60.0
# Renewals get a connection of their own if this much has arrived ahead of the answer to an overdue ping.
_BACKLOG_BYTES = 64 << 10
# A silent connection is replaced after this long. An address that no route names can be a load balancer,
# which may choose another node.
_MEMBER_SILENCE_SECONDS = 7.0
_ENDPOINT_SILENCE_SECONDS = 2.0
# After an isolation that a lease survives, TCP resumes within this long. That costs a node less than a handshake.
_MAX_BACKOFF_SECONDS = 15.0
# An unanswered request stops counting toward the window after this long, plus the node's request delay.
_WINDOW_EXPIRY_SECONDS = 1.0
# The window of stale reads grows with each answer within twice the round trip plus the margin, and otherwise shrinks.
_MIN_STALE_WINDOW, _PROMPT_MARGIN_SECONDS = 4, 0.025
_DENIALS = (PermissionDeniedError, ssl.SSLError)


def describe_response(address: str, response: Response) -> str:
    name = protocol.Status.DESCRIPTOR.values_by_number.get(response.status)
    return f"{address} answered {name.name if name else response.status}: {response.message}".removesuffix(": ")


class Node:
    """Takes calls only while is_responsive, which needs a greeting from the client's cluster. Times are monotonic."""

    def __init__(self, address: str, router: "Router", primary: "Node | None" = None) -> None:
        self.address = address
        self.name = ""
        self.is_member = False
        # The bypass is a second connection, on which renewals pass large responses. Its primary is this node.
        self.bypass: Node | None = None
        self.primary = primary or self
        self._busy_end = -math.inf
        self.connection: Connection | None = None
        self.is_responsive = False
        # The time since which the node has been needed, and has not been responsive.
        self.failure_time = math.inf
        self.last_error: Error | None = None
        # The end of the last dial if it has failed, and its error if the TLS settings of either side explain that.
        self.dial_failure_time = -math.inf
        self.denial: PermissionDeniedError | None = None
        self.dial_task: asyncio.Task[None] | None = None
        # It is true while dial_task has a TCP connection, and waits for the node's greeting.
        self.is_shaking_hands = False
        self.dial_time = self.heard_time = self.outcome_time = -math.inf
        # The time at which the last answered ping was sent.
        self.confirmed_time = -math.inf
        self.round_trip = self.request_delay = 0.0
        self.attempts: dict[int, Call] = {}
        self._router = router
        self._last_call_id = self._dial_count = self._dial_failure_count = 0
        self._next_dial_time = self._last_ping_time = self._pause_end = -math.inf
        self._ping_times: dict[int, float] = {}
        self._pinged_byte_count = 0
        self._queries: dict[int, asyncio.Future[Response | None]] = {}
        # Each of these has one element for each queue. A window of 0 is unlimited.
        self._held: list[collections.OrderedDict[Call, None]] = [collections.OrderedDict() for _ in QUEUES]
        self._windows = [0] * len(QUEUES)
        self._stale_window: float = _MIN_STALE_WINDOW
        self._counted: list[collections.deque[tuple[int, float]]] = [collections.deque() for _ in QUEUES]
        self.is_limited = False

    def can_dial(self, now: float) -> bool:
        return self.dial_task is None and now >= self._next_dial_time

    def get_busy_delay(self, now: float) -> float:
        return _BUSY_DELAY_SECONDS if now < self._busy_end else 0.0

    def expire_estimates(self, now: float) -> None:
        """Only an overdue call causes a ping, so what the last one has shown can be from a bad time long ago."""
        if now - self.confirmed_time > BUSY_SECONDS + 2 * self.request_delay:
            self.request_delay = 0.0
        if now - max(self.confirmed_time, self.dial_time) > _ROUND_TRIP_LIFETIME_SECONDS:
            self.round_trip = min(self.round_trip, OVERDUE_SECONDS)

    def record_isolation_end(self, now: float) -> None:
        """The isolation explains the node's silence until now."""
        self.mark_busy(now)
        self._stale_window = _MIN_STALE_WINDOW
        if self.failure_time != math.inf:
            self.failure_time = now
        if self.dial_task and self.connection:
            self.dial_task.cancel()

    def start_dial(self, now: float) -> None:
        """Dials unless a dial is in progress or backing off. An existing connection stays until the new one works."""
        if not self.is_responsive:
            self.failure_time = min(self.failure_time, now)
        is_first = self.dial_time == -math.inf or self.outcome_time > self.dial_time
        is_first |= self._router.isolation.is_active(now) and self.dial_time < self._router.isolation.silence_time
        if self.can_dial(now) and (is_first or self._router.budget.admit_query(Query.DIAL, now)):
            self.dial_time = now
            self.dial_task = self._router.start_task(self._dial())
            self.dial_task.add_done_callback(self._end_dial)

    def disconnect(self, error: Error | None = None) -> None:
        if self.connection:
            self.connection.close()
        self.connection, self.is_responsive, self.last_error = None, False, error
        self._ping_times.clear()
        for future in self._queries.values():
            if not future.done():
                future.set_result(None)
        self._windows, self._pause_end = [0] * len(QUEUES), -math.inf
        self._router.engine.detach_calls(self)

    def check_health(self, now: float) -> None:
        """Pings the node, suspects it, or dials it. It runs repeatedly while a response is overdue."""
        isolation = self._router.isolation
        if self in isolation.waiting_nodes:
            return
        max_silence = _MEMBER_SILENCE_SECONDS if self.is_member else _ENDPOINT_SILENCE_SECONDS
        if self.is_member and self.failure_time == isolation.end_time:
            max_silence = _MAX_BACKOFF_SECONDS
        needs_dial = self.connection is None or now - self.failure_time > max_silence + 4 * self.round_trip
        if needs_dial and not isolation.is_active(now):  # The router spaces the dials of an isolated client.
            self.start_dial(now)
        if self.connection is None:
            self.failure_time = min(self.failure_time, now)
            return
        interval = OVERDUE_SECONDS + min(self.request_delay, _BUSY_DELAY_SECONDS)
        if self._ping_times:
            first_ping_time = next(iter(self._ping_times.values()))
            self._check_ping(self.connection, first_ping_time, now)
            # TCP repeats the first ping. Only a proxy can have lost it.
            interval = min(max(self._last_ping_time - first_ping_time, 1.0), _MAX_PING_INTERVAL_SECONDS)
        if now - self._last_ping_time < max(interval, 2 * self.get_busy_delay(now)):
            return
        budget = self._router.budget
        if (not self._ping_times and now >= budget.congestion_end) or budget.admit_query(Query.PING, now):
            if not self._ping_times:
                self._pinged_byte_count = self.connection.received_byte_count
            self._ping_times[self._send_request(Request(operation=protocol.OPERATION_PING))] = now
            self._last_ping_time = now

    def _check_ping(self, connection: Connection, ping_time: float, now: float) -> None:
        reviewer = self._router.engine.reviewer
        timeout = _PING_TIMEOUT_SECONDS + 2 * (self.round_trip + reviewer.loop_delay)
        if not self.is_responsive or now - ping_time <= timeout:
            return
        if now - max(ping_time, self.heard_time) > timeout + self.get_busy_delay(now):
            self.is_responsive, self.failure_time = False, now
            self.last_error = UnavailableError(f"{self.address} does not answer a ping")
            self._router.isolation.record_failure(now)
            reviewer.schedule_review()

    def open_bypass(self, now: float) -> None:
        """Follows an overdue renewal. It has no effect unless responses are in the renewal's way."""
        if self.connection and self._ping_times and self.primary is self:
            is_backlogged = self.connection.received_byte_count - self._pinged_byte_count >= _BACKLOG_BYTES
            if is_backlogged and now - next(iter(self._ping_times.values())) > _PING_TIMEOUT_SECONDS:
                self.bypass = self.bypass or Node(self.address, self._router, self)
                self.bypass.start_dial(now)

    async def send_query(self, request: Request, timeout: float) -> Response | None:
        """Makes one attempt, outside the flow control. Returns None if the node fails or is silent."""
        if self.connection is None:
            return None
        call_id, send_time = self._send_request(request), time.monotonic()
        deadline = send_time + request.wait_ms / 1000 + timeout
        future = self._queries[call_id] = asyncio.get_running_loop().create_future()
        try:
            while not future.done() and self.is_responsive and (now := time.monotonic()) < deadline:
                if self.heard_time < send_time < now - OVERDUE_SECONDS - self.round_trip - self.get_busy_delay(now):
                    self.check_health(now)
                await asyncio.wait([future], timeout=0.05)
            return future.result() if future.done() else None
        finally:
            del self._queries[call_id]

    def submit_call(self, call: Call, now: float) -> None:
        """Sends call, or holds it until the node has room."""
        call.node = self
        if self.is_limited or call.queue_index == BACKGROUND_QUEUE:
            call.review_time = 0.0
            self._held[call.queue_index][call] = None
            self.release_calls(now)
        else:
            self._send_attempt(call, now)

    def remove_held_call(self, call: Call) -> None:
        self._held[call.queue_index].pop(call, None)

    def release_calls(self, now: float) -> None:
        """Sends the held calls for which there is room. Renewals pass a pause and a full connection."""
        connection = self.connection
        if connection is None or not self.is_responsive:
            return
        for index, held in enumerate(self._held):
            window, counted = self._windows[index], self._counted[index]
            if index == BACKGROUND_QUEUE:
                window = int(self._stale_window)
            while counted and now - counted[0][1] > _WINDOW_EXPIRY_SECONDS + self.request_delay:
                counted.popleft()
            while held and (window == 0 or len(counted) < window):
                if index != RENEWAL_QUEUE and (connection.is_full or now < self._pause_end):
                    break
                call, _ = held.popitem(last=False)
                if index == RENEWAL_QUEUE:
                    call.request.queued_ms = int((now - call.start_time) * 1000) & 0xFFFFFFFF
                self._send_attempt(call, now)
                if window and call.attempt_id:
                    counted.append((call.attempt_id, now))
        self.is_limited = (
            any(self._held) or any(self._windows) or any(self._counted) or connection.is_full or now < self._pause_end
        )

    def _send_attempt(self, call: Call, now: float) -> None:
        request, connection = call.request, self.connection
        assert connection is not None
        if call.deadline != math.inf:
            if now >= call.deadline:
                self._router.engine.expire_call(call)
                return
            request.timeout_ms = int((call.deadline - now) * 1000) + 1
        call.attempt_id = request.call_id = self._last_call_id = self._last_call_id + 1
        if len(payload := request.SerializeToString()) > MAX_FRAME_BYTES:
            message = f"the request has {len(payload)} bytes, expected at most {MAX_FRAME_BYTES}"
            self._router.engine.fail_call(call, TooLargeError(message))
            return
        self.attempts[call.attempt_id] = call
        call.unknown_count += call.is_write
        call.due_time = now + request.wait_ms / 1000 if call.queue_index == POLL_QUEUE else now
        call.review_time = now + OVERDUE_SECONDS
        connection.send_frame(payload)
        if connection.is_full:
            self.is_limited = True

    def _send_request(self, request: Request) -> int:
        assert self.connection is not None
        request.call_id = self._last_call_id = self._last_call_id + 1
        self.connection.send_frame(request.SerializeToString())
        return request.call_id

    def _handle_input(self, responses: list[Response]) -> None:
        now = self.heard_time = time.monotonic()
        engine, connection = self._router.engine, self.connection
        self._router.budget.response_count += len(responses)
        if self._router.isolation.silence_time != math.inf:
            self._router.end_silence(self, now)
        if not self.is_responsive:
            if self.dial_task:
                self.dial_task.cancel()
            self._mark_responsive()
        for response in responses:
            call = self.attempts.pop(response.call_id, None)
            if response.retry_after_ms:
                self._pause_end, self.is_limited = now + response.retry_after_ms / 1000, True
                self.mark_busy(now)
            if call is None:
                self._handle_other_response(response, now)
            else:
                if response.window or self.is_limited:
                    self._update_window(call, response)
                engine.handle_response(call, self, response, now)
            if self.connection is not connection:
                return
        if self.is_limited:
            self.release_calls(now)
        if connection:
            connection.flush_output()  # The answer to a late renewal starts the next one.

    def _update_window(self, call: Call, response: Response) -> None:
        if (queue_index := call.queue_index) == BACKGROUND_QUEUE:
            is_prompt = self.heard_time - call.due_time < 2 * self.round_trip + _PROMPT_MARGIN_SECONDS
            window = max(self._stale_window + (1 if is_prompt else -0.5), _MIN_STALE_WINDOW)
            self._stale_window = min(window, response.window or math.inf)
        elif queue_index != POLL_QUEUE:
            self._windows[queue_index] = response.window
        if queue_index != POLL_QUEUE:
            self.is_limited = True
            if response.window:
                self.mark_busy(self.heard_time)
            counted = self._counted[queue_index]
            while counted and counted[0][0] <= response.call_id:
                counted.popleft()

    def _handle_other_response(self, response: Response, now: float) -> None:
        if response.call_id in self._ping_times:
            self.confirmed_time = self._ping_times[response.call_id]
            self._ping_times.clear()
            self.round_trip += (min(now - self.confirmed_time, 2 * self.round_trip + 0.05) - self.round_trip) / 4
            self.request_delay = response.request_delay_ms / 1000
            self._windows[:BACKGROUND_QUEUE] = response.windows[:BACKGROUND_QUEUE] or (0, 0)
            self.is_limited = True
            if any(self._windows):
                self.mark_busy(now)
        elif (future := self._queries.get(response.call_id)) and not future.done():
            future.set_result(response)
        elif response.call_id == 0 and response.status != protocol.STATUS_OK:
            self.fail_connection(UnavailableError(describe_response(self.address, response)))

    def mark_busy(self, now: float) -> None:
        self._busy_end = self._router.budget.congestion_end = now + BUSY_SECONDS

    def _mark_responsive(self) -> None:
        self.is_responsive, self.failure_time, self.last_error = True, math.inf, None
        self._router.isolation.waiting_nodes.discard(self)
        self._router.engine.reviewer.schedule_review()

    def fail_connection(self, error: Error) -> None:
        self._delay_dial()
        if self.attempts:
            self._router.isolation.record_failure(time.monotonic())
        self.disconnect(error)

    def _delay_dial(self) -> None:
        if self.outcome_time > self.dial_time:
            self._dial_failure_count = 0
        self._dial_failure_count += 1
        backoff = min(0.025 * 2 ** min(self._dial_failure_count, 8), 2.0)
        self._next_dial_time = time.monotonic() + backoff * random.uniform(0.25, 1)

    async def _dial(self) -> None:
        connection = None
        try:
            async with asyncio.timeout(_DIAL_TIMEOUT_SECONDS):
                self._dial_count += 1
                tls_context = self._router.tls.get_context() if self._router.tls else None
                connection = await open_connection(self.address, tls_context, self._dial_count - 1)
                self.is_shaking_hands = True
                name = await self._shake_hands(connection)
        except BaseException as error:
            if connection:
                connection.close()
            if not isinstance(error, Exception):
                raise
            message = str(error) if isinstance(error, Error) else f"{self.address}: {error!r}"
            self.dial_failure_time = time.monotonic()
            self.denial = PermissionDeniedError(message) if isinstance(error, _DENIALS) else None
            self.last_error = error if isinstance(error, UnavailableError) else UnavailableError(message)
            self._delay_dial()
            if self.name and self.dial_time == self.failure_time:
                self._router.isolation.record_failure(time.monotonic())
            if isinstance(error, ssl.SSLCertVerificationError):
                self.disconnect(self.last_error)  # The same server may be behind the existing connection.
        else:
            self.dial_failure_time, self.denial = -math.inf, None
            self._router.end_silence(self, time.monotonic())
            if self.connection and self.attempts:
                self._drain_connection(self.connection)
                self.connection = None
            self.disconnect()
            self.connection, self.name, self.heard_time = connection, name, time.monotonic()
            connection.on_input = self._handle_input
            connection.on_drain = lambda: self.release_calls(time.monotonic())
            connection.on_close = lambda cause: self.fail_connection(UnavailableError(f"{self.address}: {cause!r}"))
            self._mark_responsive()

    def _drain_connection(self, replaced: Connection) -> None:
        """Closes replaced later. Until then a success on it still ends its call, so a slow node is not starved."""

        def handle_input(responses: list[Response]) -> None:
            for response in responses:
                if call := self.attempts.pop(response.call_id, None):
                    self._router.engine.handle_response(call, self, response, time.monotonic())

        replaced.on_input, replaced.on_drain, replaced.on_close = handle_input, lambda: None, lambda _: None
        self._router.start_task(asyncio.sleep(_DRAIN_SECONDS)).add_done_callback(lambda _: replaced.close())

    def _end_dial(self, _: object) -> None:
        self.dial_task, self.is_shaking_hands = None, False
        self._router.engine.reviewer.schedule_review()

    async def _shake_hands(self, connection: Connection) -> str:
        """Returns the node's name once it has greeted from the client's cluster, or from its successor."""
        await connection.shake_hands()
        inputs: asyncio.Queue[Response | Exception] = asyncio.Queue()
        connection.on_input = lambda responses: [*map(inputs.put_nowait, responses)]
        connection.on_close = inputs.put_nowait

        async def exchange_frames(payload: bytes) -> Response:
            connection.send_frame(payload)
            if isinstance(response := await inputs.get(), Exception):
                raise response
            if response.call_id == 0 and response.status != protocol.STATUS_OK:
                is_denied = response.status == protocol.STATUS_PERMISSION_DENIED
                error_type = PermissionDeniedError if is_denied else UnavailableError
                raise error_type(describe_response(self.address, response))
            return response

        router, start_time = self._router, time.monotonic()
        greeting = (await exchange_frames(_HELLO)).greeting
        self.round_trip = min(time.monotonic() - start_time, 1.0)
        if not router.accept_cluster(greeting.cluster_id, ()):
            query = Request(call_id=1, operation=protocol.OPERATION_ROUTES, cluster_id=router.cluster_id)
            response = await exchange_frames(query.SerializeToString())
            if not router.accept_cluster(greeting.cluster_id, response.predecessor_cluster_ids):
                raise router.describe_foreign_node(self, greeting.cluster_id)
        if not inputs.empty():
            raise ConnectionError(f"the connection has ended after the greeting: {inputs.get_nowait()}")
        return greeting.member_name
