"""Client of epochkv, a replicated key-value store for locks, leases and ownership records."""

from . import aio
from ._blocking import Cache, Client, LeaderObserver, Lease, Session, Watch
from ._entry import BulkResult, Entry, Event, EventType, Listing
from ._errors import (
    ClosedError,
    ConditionFailedError,
    Error,
    HistoryLostError,
    InvalidError,
    LeaseHeldError,
    LeaseLostError,
    NotAppliedError,
    NotFoundError,
    OutcomeUnknownError,
    OverloadedError,
    PermissionDeniedError,
    QuotaExceededError,
    TooLargeError,
    UnavailableError,
    WrongClusterError,
)
from ._lease_info import LeaseHistory, LeaseInfo, LeaseState
from ._tls import Credentials, load_tls
from ._transaction import CommitResult, Transaction

__all__ = [
    "BulkResult",
    "Cache",
    "Client",
    "ClosedError",
    "CommitResult",
    "ConditionFailedError",
    "Credentials",
    "Entry",
    "Error",
    "Event",
    "EventType",
    "HistoryLostError",
    "InvalidError",
    "LeaderObserver",
    "Lease",
    "LeaseHeldError",
    "LeaseHistory",
    "LeaseInfo",
    "LeaseLostError",
    "LeaseState",
    "Listing",
    "NotAppliedError",
    "NotFoundError",
    "OutcomeUnknownError",
    "OverloadedError",
    "PermissionDeniedError",
    "QuotaExceededError",
    "Session",
    "TooLargeError",
    "Transaction",
    "UnavailableError",
    "Watch",
    "WrongClusterError",
    "aio",
    "load_tls",
]
