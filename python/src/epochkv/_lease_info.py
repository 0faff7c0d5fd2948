"""Leases as an observer sees them."""

import enum
from dataclasses import dataclass
from datetime import UTC, datetime

from ._entry import Entry, decode_record
from .api import protocol_pb2


class LeaseState(enum.Enum):
    """Whether a lease is held, or why it ended. UNKNOWN stands for the states of newer servers."""

    UNKNOWN = 0
    HELD = 1
    RELEASED = 2
    EXPIRED = 3
    REVOKED = 4


@dataclass(frozen=True, slots=True)
class LeaseInfo:
    """remaining and age are in seconds, and unknown times are None. A holder must use Lease.get_remaining instead.

    remaining is 0 for a lease that ends with its session.
    """

    entry: Entry
    state: LeaseState
    remaining: float
    age: float | None
    acquired_at: datetime | None
    ended_at: datetime | None


@dataclass(frozen=True, slots=True)
class LeaseHistory:
    """The recent leases of a key, newest first. is_complete is False if earlier ones may have existed."""

    leases: list[LeaseInfo]
    is_complete: bool


_STATES_BY_EVENT_TYPE = {
    protocol_pb2.EVENT_TYPE_ACQUIRE: LeaseState.HELD,
    protocol_pb2.EVENT_TYPE_RELEASE: LeaseState.RELEASED,
    protocol_pb2.EVENT_TYPE_EXPIRE: LeaseState.EXPIRED,
}


def decode_history_event(event: protocol_pb2.Event) -> LeaseInfo:
    state = LeaseState.REVOKED if event.is_revocation else _STATES_BY_EVENT_TYPE.get(event.type, LeaseState.UNKNOWN)
    return decode_lease_info(decode_record(event.record), event.record.lease_times, state)


def decode_lease_info(entry: Entry, times: protocol_pb2.LeaseTimes, state: LeaseState = LeaseState.HELD) -> LeaseInfo:
    return LeaseInfo(
        entry,
        state,
        remaining=times.remaining_ms / 1000,
        age=times.age_ms / 1000 if times.acquired_at_ms else None,
        acquired_at=_decode_time(times.acquired_at_ms),
        ended_at=_decode_time(times.ended_at_ms),
    )


def _decode_time(unix_ms: int) -> datetime | None:
    return datetime.fromtimestamp(unix_ms / 1000, UTC) if unix_ms else None
