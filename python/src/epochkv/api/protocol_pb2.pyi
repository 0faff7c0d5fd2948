from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor
EVENT_TYPE_ACQUIRE: EventType
EVENT_TYPE_DELETE: EventType
EVENT_TYPE_EXPIRE: EventType
EVENT_TYPE_PUT: EventType
EVENT_TYPE_RELEASE: EventType
EVENT_TYPE_RENEW: EventType
EVENT_TYPE_UNSPECIFIED: EventType
OPERATION_ADMIN: Operation
OPERATION_DELETE: Operation
OPERATION_FENCE_RESET: Operation
OPERATION_GET: Operation
OPERATION_IDEMPOTENCY_RESTORE: Operation
OPERATION_LEASE_ACQUIRE: Operation
OPERATION_LEASE_CLAIM: Operation
OPERATION_LEASE_HISTORY: Operation
OPERATION_LEASE_RELEASE: Operation
OPERATION_LEASE_RENEW: Operation
OPERATION_LEASE_REVOKE: Operation
OPERATION_LEASE_TRANSFER: Operation
OPERATION_LIST: Operation
OPERATION_LOCK_CANCEL: Operation
OPERATION_LOCK_ENQUEUE: Operation
OPERATION_LOCK_REFRESH: Operation
OPERATION_LOCK_WAIT: Operation
OPERATION_MARK_PREFIX: Operation
OPERATION_NAMESPACE_KEEP_ALIVE: Operation
OPERATION_NAMESPACE_READ: Operation
OPERATION_NAMESPACE_WATCH: Operation
OPERATION_NAMESPACE_WRITE: Operation
OPERATION_PING: Operation
OPERATION_PROBE: Operation
OPERATION_PUT: Operation
OPERATION_RAISE_VERSION: Operation
OPERATION_RESOLVE: Operation
OPERATION_ROUTES: Operation
OPERATION_SHORTEN_LEASE_DELAY: Operation
OPERATION_START_LEASE_DELAY: Operation
OPERATION_STREAM: Operation
OPERATION_TRAFFIC: Operation
OPERATION_TRANSACTION: Operation
OPERATION_UNSPECIFIED: Operation
OPERATION_WATCH: Operation
STATUS_CONDITION_FAILED: Status
STATUS_HISTORY_LOST: Status
STATUS_INVALID: Status
STATUS_IN_DOUBT: Status
STATUS_LEASE_HELD: Status
STATUS_LEASE_LOST: Status
STATUS_NEVER_APPLIED: Status
STATUS_NOT_FOUND: Status
STATUS_OK: Status
STATUS_OUTCOME_EXPIRED: Status
STATUS_OVERLOADED: Status
STATUS_PERMISSION_DENIED: Status
STATUS_QUOTA_EXCEEDED: Status
STATUS_REDIRECT: Status
STATUS_TOO_LARGE: Status
STATUS_WRONG_CLUSTER: Status
STATUS_WRONG_SERVER: Status

class Condition(_message.Message):
    __slots__ = ["absent", "fence", "key", "token", "version"]
    ABSENT_FIELD_NUMBER: _ClassVar[int]
    FENCE_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    absent: bool
    fence: Fence
    key: bytes
    token: int
    version: int
    def __init__(self, key: _Optional[bytes] = ..., version: _Optional[int] = ..., absent: bool = ..., token: _Optional[int] = ..., fence: _Optional[_Union[Fence, _Mapping]] = ...) -> None: ...

class Event(_message.Message):
    __slots__ = ["is_revocation", "record", "type"]
    IS_REVOCATION_FIELD_NUMBER: _ClassVar[int]
    RECORD_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    is_revocation: bool
    record: Record
    type: EventType
    def __init__(self, type: _Optional[_Union[EventType, str]] = ..., record: _Optional[_Union[Record, _Mapping]] = ..., is_revocation: bool = ...) -> None: ...

class Fence(_message.Message):
    __slots__ = ["lease_key", "token"]
    LEASE_KEY_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    lease_key: bytes
    token: int
    def __init__(self, lease_key: _Optional[bytes] = ..., token: _Optional[int] = ...) -> None: ...

class LeaseTimes(_message.Message):
    __slots__ = ["acquired_at_ms", "age_ms", "ended_at_ms", "remaining_ms"]
    ACQUIRED_AT_MS_FIELD_NUMBER: _ClassVar[int]
    AGE_MS_FIELD_NUMBER: _ClassVar[int]
    ENDED_AT_MS_FIELD_NUMBER: _ClassVar[int]
    REMAINING_MS_FIELD_NUMBER: _ClassVar[int]
    acquired_at_ms: int
    age_ms: int
    ended_at_ms: int
    remaining_ms: int
    def __init__(self, remaining_ms: _Optional[int] = ..., acquired_at_ms: _Optional[int] = ..., ended_at_ms: _Optional[int] = ..., age_ms: _Optional[int] = ...) -> None: ...

class Record(_message.Message):
    __slots__ = ["actor", "fence", "holder", "holder_count", "idempotency_hash", "is_offered", "is_session", "key", "lease_times", "namespace_part", "permit_count", "session_key", "session_token", "token", "ttl_ms", "value", "version"]
    ACTOR_FIELD_NUMBER: _ClassVar[int]
    FENCE_FIELD_NUMBER: _ClassVar[int]
    HOLDER_COUNT_FIELD_NUMBER: _ClassVar[int]
    HOLDER_FIELD_NUMBER: _ClassVar[int]
    IDEMPOTENCY_HASH_FIELD_NUMBER: _ClassVar[int]
    IS_OFFERED_FIELD_NUMBER: _ClassVar[int]
    IS_SESSION_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    LEASE_TIMES_FIELD_NUMBER: _ClassVar[int]
    NAMESPACE_PART_FIELD_NUMBER: _ClassVar[int]
    PERMIT_COUNT_FIELD_NUMBER: _ClassVar[int]
    SESSION_KEY_FIELD_NUMBER: _ClassVar[int]
    SESSION_TOKEN_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    actor: str
    fence: Fence
    holder: bytes
    holder_count: int
    idempotency_hash: int
    is_offered: bool
    is_session: bool
    key: bytes
    lease_times: LeaseTimes
    namespace_part: bytes
    permit_count: int
    session_key: bytes
    session_token: int
    token: int
    ttl_ms: int
    value: bytes
    version: int
    def __init__(self, key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., version: _Optional[int] = ..., token: _Optional[int] = ..., holder: _Optional[bytes] = ..., ttl_ms: _Optional[int] = ..., lease_times: _Optional[_Union[LeaseTimes, _Mapping]] = ..., fence: _Optional[_Union[Fence, _Mapping]] = ..., idempotency_hash: _Optional[int] = ..., session_key: _Optional[bytes] = ..., session_token: _Optional[int] = ..., permit_count: _Optional[int] = ..., holder_count: _Optional[int] = ..., is_session: bool = ..., is_offered: bool = ..., actor: _Optional[str] = ..., namespace_part: _Optional[bytes] = ...) -> None: ...

class Transaction(_message.Message):
    __slots__ = ["conditions", "operations"]
    CONDITIONS_FIELD_NUMBER: _ClassVar[int]
    OPERATIONS_FIELD_NUMBER: _ClassVar[int]
    conditions: _containers.RepeatedCompositeFieldContainer[Condition]
    operations: _containers.RepeatedCompositeFieldContainer[TransactionOperation]
    def __init__(self, conditions: _Optional[_Iterable[_Union[Condition, _Mapping]]] = ..., operations: _Optional[_Iterable[_Union[TransactionOperation, _Mapping]]] = ...) -> None: ...

class TransactionOperation(_message.Message):
    __slots__ = ["holder", "key", "operation", "session_key", "session_proof", "session_token", "token", "ttl_ms", "value"]
    HOLDER_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    OPERATION_FIELD_NUMBER: _ClassVar[int]
    SESSION_KEY_FIELD_NUMBER: _ClassVar[int]
    SESSION_PROOF_FIELD_NUMBER: _ClassVar[int]
    SESSION_TOKEN_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    holder: bytes
    key: bytes
    operation: Operation
    session_key: bytes
    session_proof: int
    session_token: int
    token: int
    ttl_ms: int
    value: bytes
    def __init__(self, operation: _Optional[_Union[Operation, str]] = ..., key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., token: _Optional[int] = ..., session_key: _Optional[bytes] = ..., session_token: _Optional[int] = ..., holder: _Optional[bytes] = ..., ttl_ms: _Optional[int] = ..., session_proof: _Optional[int] = ...) -> None: ...

class Operation(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []

class Status(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []

class EventType(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []
