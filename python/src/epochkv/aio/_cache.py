"""A local copy of a prefix, which a list fills and a watch keeps current."""

import asyncio
import contextlib
import random
from collections.abc import Awaitable, Callable, Mapping
from types import MappingProxyType
from typing import Self

from .._entry import Entry, Event, Listing
from .._errors import ClosedError, HistoryLostError, OverloadedError, UnavailableError
from .._native.engine import Engine
from ._watch import Watch

_MAX_RELOAD_DELAY_SECONDS = 2.0


class Cache:
    """The entries of a prefix. They can be stale, so decide ownership with a lease or a condition.

    After a permanent failure of the watch, every read raises that failure. Any thread may call get and get_entries.
    """

    def __init__(
        self,
        engine: Engine,
        listing: Listing,
        list_entries: Callable[[], Awaitable[Listing]],
        start_watch: Callable[[str], Awaitable[Watch]],
    ) -> None:
        self._engine = engine
        self._list_entries = list_entries
        self._start_watch = start_watch
        self._error: BaseException | None = None
        # Each change sets this event, and replaces it.
        self._changed = asyncio.Event()
        self._replace_entries(listing)
        self._task = engine.router.start_task(self._follow_changes(listing.cursor))
        self._task.add_done_callback(lambda task: self._stop(None if task.cancelled() else task.exception()))

    def get(self, key: str) -> Entry | None:
        return self._get_entries().get(key)

    def get_entries(self) -> dict[str, Entry]:
        """Returns a copy of the entries, by key."""
        return self._get_entries().copy()

    async def wait_until(
        self, predicate: Callable[[Mapping[str, Entry]], object], timeout: float | None = None
    ) -> bool:
        """Waits until predicate is true of the entries. Returns False after timeout seconds."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                while not predicate(MappingProxyType(self._get_entries())):
                    await self._changed.wait()
                return True
        return False

    def close(self) -> None:
        self._stop(None)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()

    def _get_entries(self) -> dict[str, Entry]:
        if self._engine.closed_error:
            raise ClosedError(self._engine.closed_error)
        if self._error:
            raise self._error.with_traceback(None)
        return self._entries

    def _signal_change(self) -> None:
        changed, self._changed = self._changed, asyncio.Event()
        changed.set()

    def _stop(self, error: BaseException | None) -> None:
        self._error = self._error or error or ClosedError("the cache is closed")
        self._task.cancel()
        self._signal_change()

    def _replace_entries(self, listing: Listing) -> None:
        self._entries = {entry.key: entry for entry in listing.entries}
        self._signal_change()

    async def _follow_changes(self, cursor: str) -> None:
        delay = 0.0
        while True:
            try:
                if delay:
                    await asyncio.sleep(delay * random.uniform(0.5, 1))
                    self._replace_entries(listing := await self._list_entries())
                    cursor = listing.cursor
                async with await self._start_watch(cursor) as watch:
                    async for event in watch:
                        delay = 0.0
                        self._apply_event(event)
            except (HistoryLostError, UnavailableError, OverloadedError):
                delay = min(2 * delay + 0.05, _MAX_RELOAD_DELAY_SECONDS)

    def _apply_event(self, event: Event) -> None:
        known = self._entries.get(event.entry.key)
        if known and known.version > event.entry.version:
            return  # The watch repeats a change that the list has shown.
        if event.is_removal:
            self._entries.pop(event.entry.key, None)
        else:
            self._entries[event.entry.key] = event.entry
        self._signal_change()
