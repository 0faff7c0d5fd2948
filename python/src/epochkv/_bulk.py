"""The removal of many keys, one page for each call."""

from dataclasses import dataclass

from ._errors import Error, OutcomeUnknownError
from ._transport import Transport
from .api.service_pb2 import BulkResponse, DeletePrefixRequest, Permit, PermitRequest, RevokeLeasesRequest


@dataclass(frozen=True, slots=True)
class BulkResult:
    """skipped_lease_count is the number of leases that delete_prefix has left."""

    removed_count: int
    skipped_lease_count: int


def remove_pages(transport: Transport, method: str, request: DeletePrefixRequest | RevokeLeasesRequest) -> BulkResult:
    transport.resolve_writes(None)
    # A read can fail over, so it also selects a working endpoint.
    permit_request = PermitRequest(key_bytes=request.prefix_bytes, prefix=True)
    request.permit = transport.call("GetPermit", permit_request, Permit, is_write=False).permit
    removed_count = skipped_lease_count = 0
    while True:
        try:
            # A repetition would not count the keys that an unanswered attempt has removed.
            page = transport.call(method, request, BulkResponse, is_idempotent=False)
        except Error as error:
            if removed_count == 0:
                raise
            raise OutcomeUnknownError(f"{method} failed after it had removed {removed_count} keys: {error}") from error
        removed_count += page.removed_count
        skipped_lease_count += page.skipped_lease_count
        if not page.next_page_token:
            return BulkResult(removed_count, skipped_lease_count)
        request.page_token = page.next_page_token
