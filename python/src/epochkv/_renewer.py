"""The thread that renews all leases of a client in batches, and ends each handle at its deadline."""

import atexit
import contextlib
import functools
import heapq
import math
import random
import threading
import weakref
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field, replace

from ._clock import Deadline, Instant, read_clocks
from ._connection import Traffic
from ._endpoints import Route
from ._entry import Entry, decode_entry, encode_key
from ._errors import ClosedError, ConditionFailedError, Error, LeaseHeldError, LeaseLostError, NotFoundError
from ._failure import FailedAttempt, decode_failure, get_pushback
from ._lease import Lease
from ._process import is_forked
from ._retry import get_backoff
from ._transport import ATTEMPT_ERRORS, Transport
from ._workers import WorkerPool, logger
from .api import service_pb2

_MAX_BATCH_SIZE = 256
_RENEWALS_PER_TTL = 4
# A valid handle has two timers. Those of ended handles are removed once they are the majority.
_MAX_TIMERS_PER_LEASE = 4
_VERIFICATION_SECONDS = 5.0
# Renewal times are rounded down by at most this fraction of the TTL, so that leases share batches.
_BATCH_INTERVALS_PER_TTL = 16
# Timed waits stop during a suspend, so the thread reads the clocks at least this often.
_MAX_WAIT_SECONDS = 0.05
# A time daemon can slow the timers' clock by a tenth, so a deadline's timer fires early and is set again.
_DEADLINE_TIMER_FRACTION = 0.85


_callback_pools: weakref.WeakSet[WorkerPool] = weakref.WeakSet()


@atexit.register
def _finish_callbacks() -> None:
    for pool in [] if is_forked() else list(_callback_pools):
        pool.wait_until_idle()


@dataclass(order=True, slots=True)
class _Timer:
    boot_time: float
    lease: Lease = field(compare=False)
    is_renewal: bool = field(compare=False)
    failure_count: int = field(compare=False, default=0)
    route: Route | None = field(compare=False, default=None)
    """The route of the batch in which the renewal has failed."""


class Renewer:
    """Tracks a client's valid handles. Its thread never waits for the network or for a user's callback."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._condition = threading.Condition()
        self._leases: dict[str, Lease] = {}
        self._timers: list[_Timer] = []
        self._is_closed = False
        # Batches are blocking calls, because grpcio starts a thread for futures, and hangs for good if that fails.
        # With a limit on threads, the batches of an unavailable partition would delay all others.
        self._senders = WorkerPool("epochkv-renewals", math.inf)
        self.callbacks = WorkerPool("epochkv-callbacks", 1)
        _callback_pools.add(self.callbacks)
        self._thread = threading.Thread(target=self._run_timers, name="epochkv-renewer", daemon=True)

    def close(self) -> None:
        with self._condition:
            self._is_closed = True
            self._condition.notify()
        self.end_leases("the client is closed")
        self._senders.close()
        self.callbacks.close()

    def end_leases(self, reason: str) -> None:
        for lease in self.find_leases("").values():
            lease._end(reason)

    def add_lease(self, lease: Lease, send_time: Instant) -> None:
        with self._condition:
            if self._is_closed:
                raise ClosedError("the client is closed")
            self._senders.reserve_thread()
            if self._thread.ident is None:
                self._thread.start()
            older, newer = sorted((self._leases.get(lease.key, lease), lease), key=lambda handle: handle.token)
            self._leases[lease.key] = newer
        if older is not newer:
            older._end(f"the key has token {newer.token}")
        self._schedule_deadline(lease)
        self._schedule_renewal(lease, send_time)

    def remove_lease(self, lease: Lease) -> None:
        with self._condition:
            if self._leases.get(lease.key) is lease:
                del self._leases[lease.key]
            if len(self._timers) > _MAX_TIMERS_PER_LEASE * len(self._leases):
                self._timers = [timer for timer in self._timers if not timer.lease._ended.is_set()]
                heapq.heapify(self._timers)

    def get_lease(self, key: str) -> Lease | None:
        return self._leases.get(key)

    def find_leases(self, prefix: str) -> dict[str, Lease]:
        with self._condition:
            return {key: lease for key, lease in self._leases.items() if key.startswith(prefix)}

    def observe_entry(self, entry: Entry, *, is_removal: bool = False) -> None:
        """Ends the handle of entry.key if entry is a later state of the key without the handle's token."""
        lease = self.get_lease(entry.key)
        # A token is the version of its acquisition.
        if lease and entry.version > lease.token and (is_removal or entry.token != lease.token):
            lease._end(f"the lease had ended by version {entry.version}")

    def end_before_delete(self, key: str, token: int | None) -> None:
        """Must precede a delete of key with token, because the next holder's grant can precede its response."""
        lease = self.get_lease(key)
        if lease and lease.token == token:
            lease._end("its own client has sent a delete with its token")

    @contextlib.contextmanager
    def detect_loss(self, key: str, token: int | None = None, *, may_be_replayed: bool = False) -> Iterator[None]:
        """Surrounds a call on key that carries token, and ends the handle whose loss the call's error shows.

        With may_be_replayed, the error can be the stored outcome of a call from before the acquisition.
        """
        lease = self.get_lease(key)  # An absence has no version, so it concerns only a handle older than the call.
        try:
            yield
        except Error as error:
            if lease and may_be_replayed and isinstance(error, NotFoundError):
                self.verify_leases([lease], is_any_lost=True)
            elif lease and (
                isinstance(error, NotFoundError) or (isinstance(error, LeaseLostError) and token == lease.token)
            ):
                lease._end(str(error))
            elif error.current and not isinstance(error, LeaseLostError):
                self.observe_entry(error.current)
            elif lease and isinstance(error, ConditionFailedError | LeaseHeldError):
                self.verify_leases([lease])
            raise

    def verify_leases(self, leases: Iterable[Lease], *, is_any_lost: bool = False) -> None:
        """Reads the keys of leases after an answer that can mean a loss, but does not name it.

        With is_any_lost, a handle also ends if its read fails.
        """
        deadline = Deadline(read_clocks(), min(self._transport.timeout, _VERIFICATION_SECONDS))
        for lease in filter(Lease.is_held, leases):
            request = service_pb2.GetRequest(key_bytes=encode_key(lease.key))
            try:
                entry = self._transport.call("Get", request, service_pb2.Entry, is_write=False, deadline=deadline)
                self.observe_entry(decode_entry(entry))
            except Error as error:
                if is_any_lost or isinstance(error, NotFoundError):
                    lease._end(str(error))

    def _add_timer(self, timer: _Timer) -> None:
        with self._condition:
            heapq.heappush(self._timers, timer)
            if self._timers[0] is timer:
                self._condition.notify()

    def _schedule_deadline(self, lease: Lease) -> None:
        boot_time = read_clocks().boot + lease.get_remaining() * _DEADLINE_TIMER_FRACTION
        self._add_timer(_Timer(boot_time, lease, is_renewal=False))

    def _schedule_renewal(self, lease: Lease, send_time: Instant) -> None:
        boot_time = send_time.boot + lease.ttl / _RENEWALS_PER_TTL
        # With a power of two, different TTLs share batches too, which bounds the number of threads.
        boot_time -= boot_time % 2.0 ** math.floor(math.log2(lease.ttl / _BATCH_INTERVALS_PER_TTL))
        self._add_timer(_Timer(boot_time, lease, is_renewal=True))

    def _schedule_retries(self, batch: list[_Timer], route: Route, pushback: float) -> None:
        now = read_clocks().boot
        backoff = get_backoff(1 + min((timer.failure_count for timer in batch), default=0))
        for timer in batch:
            interval = timer.lease.ttl / _RENEWALS_PER_TTL
            # If the server forbids a retry, the next regular renewal follows.
            delay = pushback + min(backoff, interval / 2) if pushback < math.inf else interval
            self._add_timer(replace(timer, boot_time=now + delay, failure_count=timer.failure_count + 1, route=route))

    def _wait_for_timers(self) -> list[_Timer]:
        with self._condition:
            now, due_timers = read_clocks().boot, []
            while self._timers and self._timers[0].boot_time <= now:
                due_timers.append(heapq.heappop(self._timers))
            if not due_timers and not self._is_closed:
                self._condition.wait(min(self._timers[0].boot_time - now, _MAX_WAIT_SECONDS) if self._timers else None)
            return due_timers

    def _run_timers(self) -> None:
        while not self._is_closed:
            renewals_by_route: dict[Route | None, list[_Timer]] = {}
            for timer in self._wait_for_timers():
                if not timer.lease.is_held():
                    continue
                if timer.is_renewal:
                    renewals_by_route.setdefault(timer.route, []).append(timer)
                else:
                    self._schedule_deadline(timer.lease)
            for renewals in renewals_by_route.values():
                for index in range(0, len(renewals), _MAX_BATCH_SIZE):
                    self._senders.submit_job(
                        functools.partial(self._renew_batch, renewals[index : index + _MAX_BATCH_SIZE])
                    )

    def _renew_batch(self, batch: list[_Timer]) -> None:
        route = batch[0].route or Route(self._transport.endpoints, Traffic.LEASES)
        try:
            self._send_batch(batch, route)
        except Exception:
            logger.exception("the renewal of %d leases failed", len(batch))
            self._schedule_retries(batch, route, 0)

    def _send_batch(self, batch: list[_Timer], route: Route) -> None:
        batch = [timer for timer in batch if timer.lease.is_held()]  # It can have waited for a thread.
        if not batch:
            return
        request = service_pb2.BatchRenewRequest(requests=[timer.lease._build_renewal() for timer in batch])
        timeout = min(self._transport.timeout, min(timer.lease.ttl for timer in batch) / _RENEWALS_PER_TTL)
        connection, send_time = route.choose_connection(), read_clocks()
        metadata = self._transport.cluster.build_metadata()
        try:
            payload, call = self._transport.send_attempt(
                connection, "BatchRenew", request.SerializeToString(), timeout, metadata
            )
        except ATTEMPT_ERRORS as error:
            attempt = self._transport.classify_failure(connection, metadata, error)
            self._transport.fail_over(route, connection, attempt, random.choice(request.requests))
            self._schedule_retries(batch, route, attempt.pushback)
            return
        response = service_pb2.BatchResponse.FromString(payload)
        if any(result.HasField("entry") for result in response.results):
            route.record_success(connection)
        failed_timers = []
        for timer, result in zip(batch, response.results, strict=True):
            if result.HasField("entry"):
                timer.lease._extend(send_time, result.entry)
                self._schedule_renewal(timer.lease, send_time)
            elif result.error.reason == service_pb2.Failure.LEASE_LOST:
                timer.lease._end(result.error.message)
            else:
                failed_timers.append(timer)
                # The node may be cut off from the key's owner.
                attempt = FailedAttempt(decode_failure(result.error), 0)
                self._transport.fail_over(route, connection, attempt, timer.lease._build_renewal())
        self._schedule_retries(failed_timers, route, get_pushback(call))
