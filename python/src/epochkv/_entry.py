"""The results of reads and watches, and their conversion from messages."""

import enum
from dataclasses import dataclass

from .api import protocol_pb2
from .api.request_pb2 import Response

_ERRORS = "surrogateescape"


@dataclass(frozen=True, slots=True)
class Entry:
    """The state of a key. token, holder and ttl (in seconds) are set only for a lease.

    session_key names the session with which the key ends. A shared key has holder_count in place of a token.
    """

    key: str
    value: bytes
    version: int
    token: int = 0
    holder: str = ""
    ttl: float = 0.0
    session_key: str = ""
    holder_count: int = 0


@dataclass(frozen=True, slots=True)
class Listing:
    """Entries in key order. A watch from cursor misses no change that they do not show."""

    entries: list[Entry]
    cursor: str


class EventType(enum.Enum):
    """The kind of a change. UNKNOWN stands for the kinds of newer servers."""

    UNKNOWN = protocol_pb2.EVENT_TYPE_UNSPECIFIED
    PUT = protocol_pb2.EVENT_TYPE_PUT
    DELETE = protocol_pb2.EVENT_TYPE_DELETE
    ACQUIRE = protocol_pb2.EVENT_TYPE_ACQUIRE
    RENEW = protocol_pb2.EVENT_TYPE_RENEW
    RELEASE = protocol_pb2.EVENT_TYPE_RELEASE
    EXPIRE = protocol_pb2.EVENT_TYPE_EXPIRE

    @classmethod
    def _missing_(cls, value: object) -> "EventType":
        return cls.UNKNOWN


@dataclass(frozen=True, slots=True)
class Event:
    """A committed change. entry.version is the version of the change, also for a removal."""

    type: EventType
    entry: Entry
    is_revocation: bool = False

    @property
    def is_removal(self) -> bool:
        return self.type in (EventType.DELETE, EventType.RELEASE, EventType.EXPIRE)


@dataclass(frozen=True, slots=True)
class BulkResult:
    """skipped_lease_count is the number of leases that delete_prefix has left."""

    removed_count: int
    skipped_lease_count: int


def encode_key(key: str) -> bytes:
    return key.encode("utf-8", _ERRORS)


def decode_key(key: bytes) -> str:
    return key.decode("utf-8", _ERRORS)


def decode_entry(key: str, state: protocol_pb2.Record | Response) -> Entry:
    holder, session_key = state.holder.decode("utf-8", _ERRORS), state.session_key.decode("utf-8", _ERRORS)
    return Entry(
        key, state.value, state.version, state.token, holder, state.ttl_ms / 1000, session_key, state.holder_count
    )


def decode_record(record: protocol_pb2.Record) -> Entry:
    return decode_entry(decode_key(record.key), record)
