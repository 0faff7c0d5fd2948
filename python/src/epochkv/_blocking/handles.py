"""The blocking forms of leases, watches and caches."""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Mapping
from typing import Generic, Self, TypeVar

from .. import aio
from .._entry import Entry, Event
from .._errors import Error
from ..aio._watch import Stream
from .threads import CallbackThread, LoopThread

Item = TypeVar("Item")


class Lease:
    """A lease that renews itself until it is released or lost. An ended handle never becomes valid again.

    Leaving its `with` block releases it, and raises LeaseLostError if it was lost inside the block.
    """

    def __init__(self, lease: aio.Lease, loop: LoopThread, callbacks: CallbackThread) -> None:
        self.key = lease.key
        self.token = lease.token
        self.ttl = lease.ttl
        self._session_proof = lease._session_proof
        self._lease = lease
        self._loop = loop
        self._callbacks = callbacks

    def get_remaining(self) -> float:
        """Returns the seconds for which the holder may still rely on the lease, or 0 once the handle has ended."""
        return self._lease.get_remaining()

    def is_held(self) -> bool:
        """Reads the clocks, so the result is correct right after a pause or a suspend."""
        return self._lease.is_held()

    def check_held(self) -> None:
        """Raises LeaseLostError if the handle has ended."""
        self._lease.check_held()

    def wait_until_ended(self, timeout: float | None = None) -> bool:
        """Waits up to timeout seconds for a loss, a release or a detach. Returns whether the handle has ended."""
        return not self.is_held() or self._loop.run(lambda: self._lease.wait_until_ended(timeout))

    def add_loss_callback(self, callback: Callable[[], object]) -> None:
        """Calls callback once if the lease is lost. One thread runs all callbacks of a client."""
        queue_callback = self._callbacks.wrap_callback(callback)
        self._loop.call_soon(lambda: self._lease.add_loss_callback(queue_callback))

    def set_value(self, value: bytes) -> None:
        """Replaces the lease's value, which an election's observers see."""
        self._loop.run(lambda: self._lease.set_value(value))

    def detach(self) -> None:
        """Ends the handle without a release. The lease lasts until its TTL, or else its session, ends."""
        if self.is_held():
            self._lease._end_reasons.append(None)
        self._loop.call_soon(self._lease.detach)

    def release(self, *, timeout: float | None = None) -> None:
        """Ends the handle, and then the lease if it still exists. timeout defaults to the client's."""
        try:
            self._loop.run_cleanup(lambda: self._lease.release(timeout=timeout))
        except Error:
            raise
        except BaseException:  # The exception of a signal handler has cancelled the release, or has preceded it.
            self._loop.call_soon(self._lease._abandon)
            raise

    def transfer(self, successor: str, *, timeout: float | None = None) -> None:
        """Ends the handle, and then passes the lease to the holder named successor, which must claim it."""
        self._loop.run(lambda: self._lease.transfer(successor, timeout=timeout))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        try:
            if not self._loop.is_inherited:
                self._loop.run_cleanup(lambda: self._lease.__aexit__(exception_type))
        except Error:
            raise
        except BaseException:  # As in release.
            self._loop.call_soon(self._lease._finish_interrupted_exit)
            raise


class Session(Lease):
    """A lease with which any number of attached leases and keys end. Those need no renewals."""

    def close(self) -> None:
        """Ends the attached handles, and then releases the session. Its keys are free shortly afterwards."""
        self.release()


class _Stream(Generic[Item]):
    def __init__(self, stream: Stream[Item], loop: LoopThread) -> None:
        self._stream = stream
        self._loop = loop

    def close(self) -> None:
        """Ends the iteration. Any thread may call it."""
        self._stream._is_closed = True
        self._loop.call_soon(self._stream.close)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Item:
        items = self._stream._items
        while not items or self._stream._is_closed:
            if not self._loop.run(self._stream._wait_for_item):
                raise StopIteration
        # CPython can run a signal handler after a call such as popleft(), but not between del and return.
        item = items[0][1]
        del items[0]
        return item


class Watch(_Stream[Event]):
    """An iterator of events with no gap. It raises HistoryLostError if it cannot continue without one."""

    _stream: aio.Watch

    @property
    def cursor(self) -> str:
        """Resumes the watch with no gap. It can repeat the returned events of a partly returned transaction."""
        return self._stream.cursor


class LeaderObserver(_Stream[Entry | None]):
    """An iterator of an election's states: the leader's entry, or None while there is no leader."""


class Cache:
    """The entries of a prefix. They can be stale, so decide ownership with a lease or a condition.

    After a permanent failure of the watch, every read raises that failure.
    """

    def __init__(self, cache: aio.Cache, loop: LoopThread) -> None:
        self._cache = cache
        self._loop = loop

    def get(self, key: str) -> Entry | None:
        return self._cache.get(key)

    def get_entries(self) -> dict[str, Entry]:
        """Returns a copy of the entries, by key."""
        return self._cache.get_entries()

    def wait_until(self, predicate: Callable[[Mapping[str, Entry]], object], timeout: float | None = None) -> bool:
        """Waits until predicate is true of a copy of the entries. Returns False after timeout seconds."""
        deadline = time.monotonic() + (math.inf if timeout is None else timeout)

        async def wait_for_change() -> None:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(None if timeout is None else deadline - time.monotonic()):
                    await changed.wait()

        while True:
            changed = self._cache._changed
            if predicate(self.get_entries()):
                return True
            if time.monotonic() >= deadline:
                return False
            self._loop.run(wait_for_change)

    def close(self) -> None:
        async def close_cache() -> None:
            self._cache.close()

        if not self._loop.is_inherited:
            self._loop.run_cleanup(close_cache)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
