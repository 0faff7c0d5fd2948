"""The state of a request through all its attempts."""

import asyncio
import math
from collections.abc import Callable
from typing import TYPE_CHECKING

from .._clock import Instant
from ..api import protocol_pb2 as protocol
from ..api.request_pb2 import Request, Response
from .routes import Route, hash_key

if TYPE_CHECKING:
    from .._errors import Error
    from .node import Node

# A node has one queue of held calls for each of these. The first three are classes of the protocol.
QUEUES = RENEWAL_QUEUE, CALL_QUEUE, BACKGROUND_QUEUE, POLL_QUEUE = range(4)

_MAX_RENEWAL_VALUE_BYTES = 4 << 10
_QUEUE_BY_OPERATION = {
    protocol.OPERATION_LEASE_RENEW: RENEWAL_QUEUE,
    protocol.OPERATION_LEASE_RELEASE: RENEWAL_QUEUE,
    protocol.OPERATION_LEASE_TRANSFER: RENEWAL_QUEUE,
    protocol.OPERATION_LEASE_CLAIM: RENEWAL_QUEUE,
    protocol.OPERATION_LOCK_REFRESH: RENEWAL_QUEUE,
    protocol.OPERATION_LOCK_CANCEL: RENEWAL_QUEUE,
    protocol.OPERATION_RESOLVE: RENEWAL_QUEUE,
    protocol.OPERATION_PROBE: RENEWAL_QUEUE,
    protocol.OPERATION_LOCK_WAIT: POLL_QUEUE,
    protocol.OPERATION_WATCH: POLL_QUEUE,
}


class Call:
    """A call is held by node, sent to it if attempt_id is not 0, or else waits for a review. Times are monotonic."""

    def __init__(
        self,
        request: Request,
        partition: int,
        is_write: bool,
        start_time: float,
        timeout: float,
        future: asyncio.Future[Response],
    ) -> None:
        self.request = request
        operation = self.operation = request.operation
        if partition or operation == protocol.OPERATION_PROBE:
            self.key_hash = request.route_hash
        elif operation == protocol.OPERATION_TRANSACTION:
            self.key_hash = hash_key(next(iter(list_keys(request)), b""))
        else:
            self.key_hash = hash_key(request.key)
        self.is_write = is_write
        self.start_time = start_time
        self.deadline = start_time + timeout
        self.future = future
        # It follows the end of future. After an outcome it runs at once, because the program can delay a callback.
        self.on_end: Callable[[Call], None] | None = None
        # The partition that the call addresses as a whole, or 0 if it follows key_hash through splits.
        self.partition = partition
        self.route: Route | None = None
        self.node: Node | None = None
        self.attempt_id = 0
        # The node, the call ID and the restart_instant of each superseded attempt.
        self.earlier_attempts: tuple[tuple[Node, int, Instant | None], ...] = ()
        # A plain renewal can take a new request ID. The instant precedes its first attempt with that.
        self.restart_instant: Instant | None = None
        self.restart_time = start_time
        # The number of a write's attempts that may have applied, or may still apply.
        self.unknown_count = 0
        self.failure_count = 0
        self.has_paid_retry = False
        # The time at which the client received the write's seen version.
        self.seen_time = -math.inf
        # The time at which the node should answer the attempt.
        self.due_time = 0.0
        # The call needs no review before this time, unless a route or a node changes.
        self.review_time = 0.0
        # The end of the backoff after a rejection. It is infinite unless the call is backing off.
        self.retry_time = math.inf
        self.last_error: Error | None = None
        self.response: Response | None = None
        self.queue_index = _QUEUE_BY_OPERATION.get(operation, CALL_QUEUE)
        if self.queue_index == RENEWAL_QUEUE and len(request.value) > _MAX_RENEWAL_VALUE_BYTES:
            self.queue_index = CALL_QUEUE

    def leave_node(self) -> None:
        """Makes the call wait for its next dispatch. An unanswered attempt can still end it with a success."""
        if node := self.node:
            if self.attempt_id:
                self.earlier_attempts += ((node, self.attempt_id, self.restart_instant),)
            else:
                node.remove_held_call(self)
        self.node, self.attempt_id, self.review_time, self.retry_time = None, 0, 0.0, math.inf


def list_keys(request: Request) -> list[bytes]:
    if request.operation != protocol.OPERATION_TRANSACTION:
        return [request.key]
    transaction = request.transaction
    return [*{part.key for part in transaction.conditions} | {part.key for part in transaction.operations}]
