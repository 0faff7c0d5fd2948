"""The removal of many keys, with one write for each."""

import asyncio
from collections.abc import Awaitable, Callable

from .._entry import BulkResult
from .._errors import ConditionFailedError, Error, LeaseHeldError, LeaseLostError, NotFoundError, OutcomeUnknownError
from ..api import protocol_pb2 as protocol
from ..api.request_pb2 import Request
from ._caller import Caller
from ._listing import Lister

_MAX_CONCURRENT_WRITE_COUNT = 256


async def remove_listed_keys(
    caller: Caller, filters: Request, remove_record: Callable[[protocol.Record], Awaitable[object]]
) -> BulkResult:
    """Calls remove_record for each record of the list. Its LeaseHeldError counts as a skipped lease."""
    # An unresolved write could create a key after the list.
    earlier_writes = Request(operation=protocol.OPERATION_LIST, key=filters.key)
    await caller.engine.wait_for_earlier_writes(earlier_writes, caller.timeout, is_write=True)
    removed_count = skipped_lease_count = 0
    try:
        async for page in Lister(caller, filters).iterate_pages():
            for start in range(0, len(page), _MAX_CONCURRENT_WRITE_COUNT):
                removals = map(remove_record, page[start : start + _MAX_CONCURRENT_WRITE_COUNT])
                failures = []
                for result in await asyncio.gather(*removals, return_exceptions=True):
                    if not isinstance(result, BaseException):
                        removed_count += 1
                    elif isinstance(result, LeaseHeldError):
                        skipped_lease_count += 1
                    elif not isinstance(result, NotFoundError | LeaseLostError | ConditionFailedError):
                        failures.append(result)
                if failures:
                    raise max(failures, key=lambda failure: isinstance(failure, OutcomeUnknownError))
    except Error as error:
        if removed_count == 0:
            raise
        raise OutcomeUnknownError(f"the call failed after it had removed {removed_count} keys: {error}") from error
    return BulkResult(removed_count, skipped_lease_count)
