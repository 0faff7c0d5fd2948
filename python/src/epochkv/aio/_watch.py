"""Iterators that tasks fill in the background: watches and election observers."""

import asyncio
import collections
import contextlib
import math
from collections.abc import Coroutine
from typing import Any, Generic, Self, TypeVar

from .._entry import Entry, Event, EventType, decode_entry, decode_key, decode_record
from .._errors import ClosedError, HistoryLostError, WrongClusterError
from .._native.engine import PartitionSplitError
from .._native.routes import is_within
from ..api import protocol_pb2 as protocol
from ..api.request_pb2 import Request
from ._caller import Caller
from ._cursor import Scope, find_scope
from ._listing import gather_all

Item = TypeVar("Item")

_LONG_POLL_MS = 5000
_MAX_UNREAD_BYTES = 4 << 20
_ITEM_OVERHEAD_BYTES = 400


class Stream(Generic[Item]):
    """Only the reader removes items, on any thread, so a cancelled or interrupted wait loses none."""

    def __init__(self, caller: Caller) -> None:
        self._caller = caller
        # Each item comes with its partition.
        self._items: collections.deque[tuple[int, Item]] = collections.deque()
        # An upper bound: the bytes that have been added since _items was last empty.
        self._unread_bytes = 0
        self._error: BaseException | None = None
        self._is_closed = False
        self._tasks: set[asyncio.Task[None]] = set()
        self._filled, self._drained = asyncio.Event(), asyncio.Event()

    def close(self) -> None:
        """Ends the iteration."""
        self._is_closed = True
        self._stop_tasks()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Item:
        if not await self._wait_for_item():
            raise StopAsyncIteration
        return self._items.popleft()[1]

    async def _wait_for_item(self) -> bool:
        """Returns False once the stream is closed."""
        while not self._items and not self._is_closed:
            if self._error:
                raise self._error
            if self._caller.engine.closed_error:
                raise ClosedError(self._caller.engine.closed_error)
            self._drained.set()
            self._filled.clear()
            await self._filled.wait()
        return not self._is_closed

    def _add_items(self, partition: int, items: list[Item], byte_count: int) -> None:
        byte_count += _ITEM_OVERHEAD_BYTES * len(items)
        self._unread_bytes = self._unread_bytes + byte_count if self._items else byte_count
        self._items.extend([(partition, item) for item in items])
        self._filled.set()

    async def _wait_for_room(self) -> None:
        while self._items and self._unread_bytes > _MAX_UNREAD_BYTES:
            self._drained.clear()
            with contextlib.suppress(TimeoutError):  # A reader can take the last item, and then wait for no other.
                async with asyncio.timeout(1):
                    await self._drained.wait()

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = self._caller.engine.router.start_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._handle_task_end)

    def _handle_task_end(self, task: asyncio.Task[None]) -> None:
        self._tasks.discard(task)
        cancellation = ClosedError(self._caller.engine.closed_error or "a task of the stream has been cancelled")
        if error := cancellation if task.cancelled() else task.exception():
            self._error = self._error or error
            self._stop_tasks()

    def _stop_tasks(self) -> None:
        for task in self._tasks:
            task.cancel()
        self._filled.set()


class Watch(Stream[Event]):
    """An iterator of events with no gap. It raises HistoryLostError if it cannot continue without one."""

    def __init__(self, caller: Caller, scope: Scope, skip_renewals: bool) -> None:
        super().__init__(caller)
        self._scope = scope
        self._skip_renewals = skip_renewals
        # The version up to which each partition's events have arrived.
        self._positions: dict[int, int] = {}

    @property
    def cursor(self) -> str:
        """Resumes the watch with no gap. It can repeat the returned events of a partly returned transaction."""
        # Events are added before their position advances, so this order is safe on any thread.
        positions, first_unread = self._positions.copy(), {}
        for partition, event in reversed(self._items.copy()):
            first_unread[partition] = event.entry.version
        for unread_partition, version in first_unread.items():
            has_split = unread_partition not in positions
            for partition in positions if has_split else [unread_partition]:
                if is_within(partition, unread_partition) or is_within(unread_partition, partition):
                    positions[partition] = min(positions[partition], version - 1)
        return self._scope.encode_cursor(positions)

    async def _start(self, cursor: str | None, timeout: float) -> None:
        """Returns once every partition has accepted the watch."""
        scope = self._scope

        async def probe_partition(partition: int) -> None:
            request = scope.build_request(protocol.OPERATION_PROBE, partition)
            try:
                # With a cursor, this only finds a split that the client's routes lack.
                response = await self._caller.read(request, timeout, 0 if cursor else partition)
            except PartitionSplitError:
                await gather_all(map(probe_partition, (2 * partition, 2 * partition + 1)))
            else:
                self._positions.setdefault(partition, response.commit_version)

        if cursor:
            self._positions = scope.decode_cursor(cursor)
            await gather_all(probe_partition(key) for key in self._positions if key >= 2 * scope.table.root_count)
        else:
            await gather_all(map(probe_partition, scope.list_roots()))
        await self._poll_partition(next(iter(self._positions)), 0, timeout)
        for partition in self._positions:
            self._start_task(self._follow_partition(partition))

    async def _follow_partition(self, partition: int) -> None:
        while await self._poll_partition(partition, _LONG_POLL_MS, math.inf):
            await self._wait_for_room()
        for child in (2 * partition, 2 * partition + 1):
            self._start_task(self._follow_partition(child))

    async def _poll_partition(self, partition: int, wait_ms: int, timeout: float) -> bool:
        """Reads one page. Returns False if the partition has split, and its children have taken its position."""
        request = self._scope.build_request(protocol.OPERATION_WATCH, partition)
        request.is_prefix, request.skip_renewals = self._scope.is_prefix, self._skip_renewals
        request.after_version, request.wait_ms = self._positions[partition], wait_ms
        try:
            page = await self._caller.read(request, timeout, partition)
        except PartitionSplitError:
            # A redirect can have advanced after_version.
            children = dict.fromkeys((2 * partition, 2 * partition + 1), request.after_version)
            self._positions = {key: version for key, version in self._positions.items() if key != partition} | children
            return False
        except WrongClusterError as error:
            if self._scope.cluster_id == self._caller.engine.router.cluster_id:
                raise
            raise HistoryLostError(str(error)) from error
        if page.events:
            self._caller.handles.observe_events(page.events)
            events = [Event(EventType(e.type), decode_record(e.record), e.is_revocation) for e in page.events]
            self._add_items(partition, events, sum(len(event.entry.value) for event in events))
        self._positions[partition] = max(page.commit_version, request.after_version)
        return True


async def start_watch(
    caller: Caller, key: bytes, *, is_prefix: bool, skip_renewals: bool, cursor: str | None, timeout: float
) -> Watch:
    watch = Watch(caller, await find_scope(caller.engine, key, is_prefix, timeout), skip_renewals)
    await watch._start(cursor, timeout)
    return watch


class LeaderObserver(Stream[Entry | None]):
    """An iterator of an election's states: the leader's entry, or None while there is no leader."""

    def __init__(self, caller: Caller, key: bytes) -> None:
        super().__init__(caller)
        self._key = key
        self._is_started = False
        self._last_state: tuple[int, bytes] | None = None

    async def _wait_for_item(self) -> bool:
        if not self._is_started and not self._is_closed:
            self._is_started = True
            self._start_task(self._follow_leader())
        return await super()._wait_for_item()

    async def _follow_leader(self) -> None:
        caller = self._caller
        while True:
            with contextlib.suppress(HistoryLostError, WrongClusterError):
                watch = await start_watch(
                    caller, self._key, is_prefix=False, skip_renewals=False, cursor=None, timeout=math.inf
                )
                async with watch:
                    await self._report_leader()
                    async for event in watch:
                        if event.type != EventType.RENEW or (event.entry.token, event.entry.value) != self._last_state:
                            watch._items.clear()
                            await self._report_leader()

    async def _report_leader(self) -> None:
        """Reads the key, because an event can be older than the last read."""
        await self._wait_for_room()
        found = await self._caller.read_key(Request(operation=protocol.OPERATION_GET, key=self._key), math.inf)
        leader = decode_entry(decode_key(self._key), found) if found is not None and found.token else None
        state = (leader.token, leader.value) if leader else (0, b"")
        if state != self._last_state:
            self._last_state = state
            self._add_items(0, [leader], len(state[1]))
