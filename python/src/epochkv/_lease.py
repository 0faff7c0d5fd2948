"""The handle of a lease, a lock or a leadership."""

import math
import threading
from collections.abc import Callable
from typing import TYPE_CHECKING, Self

from ._clock import Deadline, Instant, read_clocks
from ._entry import decode_entry, encode_key
from ._errors import Error, LeaseLostError
from ._transport import Transport
from ._workers import logger
from ._write import send_write
from .api import service_pb2

if TYPE_CHECKING:
    from ._renewer import Renewer

# A handle ends this long before valid_ms has elapsed, to allow for the latency of the thread that signals it.
_SIGNAL_MARGIN_SECONDS = 0.01


def get_lease_deadline(send_time: Instant, grant: service_pb2.Entry) -> Deadline:
    return Deadline(send_time, grant.valid_ms / 1000 - _SIGNAL_MARGIN_SECONDS)


class Lease:
    """A lease that renews itself until it is released or lost. An ended handle never becomes valid again.

    Leaving its `with` block releases it, and raises LeaseLostError if it was lost inside the block.
    """

    def __init__(self, transport: Transport, renewer: "Renewer", grant: service_pb2.Entry, send_time: Instant) -> None:
        entry = decode_entry(grant)
        self.key = entry.key
        self.token = entry.token
        self.ttl = entry.ttl
        self._holder = entry.holder
        self._transport = transport
        self._renewer = renewer
        self._deadline = get_lease_deadline(send_time, grant)
        self._mutex = threading.Lock()
        self._ended = threading.Event()
        self._loss_reason: str | None = None
        self._loss_callbacks: list[Callable[[], object]] = []

    def get_remaining(self) -> float:
        """Returns the seconds for which the holder may still rely on the lease, or 0 once the handle has ended."""
        remaining = self._deadline.get_remaining()
        if remaining == 0:
            self._end("no renewal succeeded before the deadline")
        return 0.0 if self._ended.is_set() else remaining

    def is_held(self) -> bool:
        """Reads the clocks, so the result is correct right after a pause or a suspend."""
        return self.get_remaining() > 0

    def check_held(self) -> None:
        """Raises LeaseLostError if the handle has ended."""
        if not self.is_held():
            raise LeaseLostError(f"lease {self.key!r} with token {self.token}: {self._loss_reason or 'released'}")

    def wait_until_ended(self, timeout: float | None = None) -> bool:
        """Waits up to timeout seconds for a loss, a release or a detach. Returns whether the handle has ended."""
        deadline = Deadline(read_clocks(), math.inf if timeout is None else timeout)
        while self.is_held() and deadline.get_remaining() > 0:
            self._ended.wait(min(self.get_remaining(), deadline.get_remaining()))
        return not self.is_held()

    def add_loss_callback(self, callback: Callable[[], object]) -> None:
        """Calls callback once if the lease is lost. One thread runs all callbacks of a client."""
        self._renewer.callbacks.reserve_thread()
        with self._mutex:
            if self._loss_reason is None:
                self._loss_callbacks.append(callback)
                return
        self._renewer.callbacks.submit_job(callback)

    def set_value(self, value: bytes) -> None:
        """Replaces the lease's value, which an election's observers see."""
        self.check_held()
        request = self._build_renewal()
        request.value = value
        send_time = read_clocks()
        with self._renewer.detect_loss(self.key, self.token):
            self._extend(send_time, send_write(self._transport, "RenewLease", request, service_pb2.Entry, self.key))

    def detach(self) -> None:
        """Ends the handle without a release, so that the lease expires after its TTL."""
        if self.is_held():
            self._end(None)

    def release(self) -> None:
        """Ends the handle, and then the lease if it still exists."""
        was_held = self.is_held()
        self.detach()
        request = service_pb2.ReleaseLeaseRequest(key_bytes=encode_key(self.key), token=self.token)
        try:
            send_write(self._transport, "ReleaseLease", request, service_pb2.Entry, self.key)
        except LeaseLostError as error:
            if was_held:
                self._loss_reason = str(error)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        if self.is_held():
            try:
                self.release()
            except Error as error:
                logger.warning("lease %r will expire, because its release failed: %s", self.key, error)
        if exception_type is None and self._loss_reason is not None:
            self.check_held()

    def _build_renewal(self) -> service_pb2.RenewLeaseRequest:
        return service_pb2.RenewLeaseRequest(key_bytes=encode_key(self.key), token=self.token)

    def _extend(self, send_time: Instant, grant: service_pb2.Entry) -> None:
        if grant.valid_ms == 0:
            self._end("the lease had ended when its renewal was answered")
        elif self.is_held():
            self._deadline = max(self._deadline, get_lease_deadline(send_time, grant))

    def _end(self, loss_reason: str | None) -> None:
        """Ends the handle. loss_reason is None if the holder ends it."""
        with self._mutex:
            if self._ended.is_set():
                return
            self._loss_reason = loss_reason
            self._ended.set()
        self._renewer.remove_lease(self)
        if loss_reason is not None:
            for callback in self._loss_callbacks:
                self._renewer.callbacks.submit_job(callback)
