"""Lists of a prefix, which merge the pages of its partitions."""

import asyncio
import bisect
from collections.abc import AsyncIterator, Awaitable, Iterable
from dataclasses import dataclass, field
from operator import attrgetter
from typing import TypeVar

from .._errors import InvalidError
from .._native.engine import PartitionSplitError
from ..api import protocol_pb2 as protocol
from ..api import request_pb2
from ..api.request_pb2 import Request, Response
from ._caller import Caller
from ._cursor import find_scope

Result = TypeVar("Result")

# The partitions share this many records in their first pages. A partition's page doubles whenever it is used up.
_FIRST_ROUND_RECORD_COUNT = 2000
_MIN_PAGE_LENGTH, _MAX_PAGE_LENGTH = 8, 2000
_get_key = attrgetter("key")


async def gather_all(awaitables: Iterable[Awaitable[Result]]) -> list[Result]:
    """Like asyncio.gather, but the first failure cancels the others."""
    tasks = [asyncio.ensure_future(awaitable) for awaitable in awaitables]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()


@dataclass(eq=False)
class _Source:
    partition: int
    page_length: int
    start_after: bytes = b""
    # The commit_version of the first page, from which a watch misses no change.
    version: int | None = None
    start_token: int = 0
    records: list[protocol.Record] = field(default_factory=list)
    has_more: bool = True


class Lister:
    """filters has the prefix in key, and the other fields of each LIST. The client's timeout applies to each page."""

    def __init__(self, caller: Caller, filters: Request) -> None:
        self._caller = caller
        self._filters = filters
        self._sources: list[_Source] = []

    def encode_cursor(self) -> str:
        """Must follow the first page."""
        return self._scope.encode_cursor({source.partition: source.version or 0 for source in self._sources})

    async def iterate_pages(self) -> AsyncIterator[list[protocol.Record]]:
        """Yields the records in key order, and ends the handles whose loss they show."""
        caller, filters = self._caller, self._filters
        unlisted = [lease for lease in caller.handles.list_leases(filters.key) if not lease._is_shared]
        if filters.list_kind not in (request_pb2.LIST_KIND_KEYS, request_pb2.LIST_KIND_LEASES):
            unlisted = []
        unlisted = [lease for lease in unlisted if filters.holder in (b"", lease._holder)]
        self._scope = await find_scope(caller.engine, filters.key, True, caller.timeout)
        roots = self._scope.list_roots()
        self._sources = [
            _Source(root, max(_FIRST_ROUND_RECORD_COUNT // len(roots), _MIN_PAGE_LENGTH)) for root in roots
        ]
        while True:
            due = [
                source for source in self._sources if source.has_more and 2 * len(source.records) < source.page_length
            ]
            await gather_all(map(self._fetch_page, due))
            bound = min((source.start_after for source in self._sources if source.has_more), default=None)
            page: list[protocol.Record] = []
            for source in self._sources:
                count = len(source.records) if bound is None else bisect.bisect(source.records, bound, key=_get_key)
                page += source.records[:count]
                del source.records[:count]
            page.sort(key=_get_key)
            if unlisted:
                tokens = {record.key: record.token for record in page}
                for lease in unlisted:
                    if (bound is None or lease._key <= bound) and tokens.get(lease._key) != lease.token:
                        lease._end("a list has found the lease absent")
                unlisted = [lease for lease in unlisted if bound is not None and lease._key > bound]
            yield page
            if bound is None:
                return

    async def _read_page(self, request: Request, partition: int) -> Response:
        try:
            return await self._caller.read(request, partition=partition)
        except InvalidError as error:
            if not request.with_holders or "which this server does not know" not in str(error):
                raise
        request.with_holders, request.start_token = False, 0  # A node of release 0.4.0 lists no holders.
        return await self._caller.read(request, partition=partition)

    async def _fetch_page(self, source: _Source) -> None:
        request = self._scope.build_request(protocol.OPERATION_LIST, source.partition)
        request.MergeFrom(self._filters)
        request.start_after, request.limit = source.start_after, source.page_length
        request.start_token = source.start_token
        try:
            page = await self._read_page(request, source.partition)
        except PartitionSplitError:
            sibling = _Source(2 * source.partition + 1, source.page_length, source.start_after, source.version)
            sibling.start_token = source.start_token
            source.partition *= 2
            self._sources.append(sibling)
            await gather_all(map(self._fetch_page, (source, sibling)))
            return
        if source.version is None:
            source.version = page.commit_version
        elif not source.records:
            source.page_length = min(2 * source.page_length, _MAX_PAGE_LENGTH)
        source.records += page.records
        source.start_after = page.next_start_after or (page.records[-1].key if page.records else source.start_after)
        source.has_more, source.start_token = page.has_more, page.next_start_token
