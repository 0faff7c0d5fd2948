from epochkv.api import protocol_pb2 as _protocol_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class AcquireLeaseRequest(_message.Message):
    __slots__ = ["holder", "idempotency_key", "is_session", "key", "key_bytes", "permit", "permits", "session", "session_token", "shared", "ttl_ms", "value"]
    HOLDER_FIELD_NUMBER: _ClassVar[int]
    IDEMPOTENCY_KEY_FIELD_NUMBER: _ClassVar[int]
    IS_SESSION_FIELD_NUMBER: _ClassVar[int]
    KEY_BYTES_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    PERMITS_FIELD_NUMBER: _ClassVar[int]
    PERMIT_FIELD_NUMBER: _ClassVar[int]
    SESSION_FIELD_NUMBER: _ClassVar[int]
    SESSION_TOKEN_FIELD_NUMBER: _ClassVar[int]
    SHARED_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    holder: str
    idempotency_key: str
    is_session: bool
    key: str
    key_bytes: bytes
    permit: str
    permits: int
    session: str
    session_token: int
    shared: bool
    ttl_ms: int
    value: bytes
    def __init__(self, key: _Optional[str] = ..., key_bytes: _Optional[bytes] = ..., holder: _Optional[str] = ..., ttl_ms: _Optional[int] = ..., value: _Optional[bytes] = ..., idempotency_key: _Optional[str] = ..., permit: _Optional[str] = ..., session: _Optional[str] = ..., session_token: _Optional[int] = ..., permits: _Optional[int] = ..., shared: bool = ..., is_session: bool = ...) -> None: ...

class BatchGetRequest(_message.Message):
    __slots__ = ["requests"]
    REQUESTS_FIELD_NUMBER: _ClassVar[int]
    requests: _containers.RepeatedCompositeFieldContainer[GetRequest]
    def __init__(self, requests: _Optional[_Iterable[_Union[GetRequest, _Mapping]]] = ...) -> None: ...

class BatchRenewRequest(_message.Message):
    __slots__ = ["requests"]
    REQUESTS_FIELD_NUMBER: _ClassVar[int]
    requests: _containers.RepeatedCompositeFieldContainer[RenewLeaseRequest]
    def __init__(self, requests: _Optional[_Iterable[_Union[RenewLeaseRequest, _Mapping]]] = ...) -> None: ...

class BatchResponse(_message.Message):
    __slots__ = ["results"]
    class Result(_message.Message):
        __slots__ = ["entry", "error"]
        ENTRY_FIELD_NUMBER: _ClassVar[int]
        ERROR_FIELD_NUMBER: _ClassVar[int]
        entry: Entry
        error: Failure
        def __init__(self, entry: _Optional[_Union[Entry, _Mapping]] = ..., error: _Optional[_Union[Failure, _Mapping]] = ...) -> None: ...
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    results: _containers.RepeatedCompositeFieldContainer[BatchResponse.Result]
    def __init__(self, results: _Optional[_Iterable[_Union[BatchResponse.Result, _Mapping]]] = ...) -> None: ...

class BulkResponse(_message.Message):
    __slots__ = ["next_page_token", "removed_count", "skipped_lease_count"]
    NEXT_PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    REMOVED_COUNT_FIELD_NUMBER: _ClassVar[int]
    SKIPPED_LEASE_COUNT_FIELD_NUMBER: _ClassVar[int]
    next_page_token: str
    removed_count: int
    skipped_lease_count: int
    def __init__(self, removed_count: _Optional[int] = ..., skipped_lease_count: _Optional[int] = ..., next_page_token: _Optional[str] = ...) -> None: ...

class ClaimLeaseRequest(_message.Message):
    __slots__ = ["holder", "idempotency_key", "key", "key_bytes", "permit", "session", "session_token", "ttl_ms"]
    HOLDER_FIELD_NUMBER: _ClassVar[int]
    IDEMPOTENCY_KEY_FIELD_NUMBER: _ClassVar[int]
    KEY_BYTES_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    PERMIT_FIELD_NUMBER: _ClassVar[int]
    SESSION_FIELD_NUMBER: _ClassVar[int]
    SESSION_TOKEN_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    holder: str
    idempotency_key: str
    key: str
    key_bytes: bytes
    permit: str
    session: str
    session_token: int
    ttl_ms: int
    def __init__(self, key: _Optional[str] = ..., key_bytes: _Optional[bytes] = ..., holder: _Optional[str] = ..., ttl_ms: _Optional[int] = ..., idempotency_key: _Optional[str] = ..., permit: _Optional[str] = ..., session: _Optional[str] = ..., session_token: _Optional[int] = ...) -> None: ...

class CommitRequest(_message.Message):
    __slots__ = ["conditions", "idempotency_key", "operations", "permit"]
    class Acquire(_message.Message):
        __slots__ = ["holder", "key", "key_bytes", "session", "session_token", "ttl_ms", "value"]
        HOLDER_FIELD_NUMBER: _ClassVar[int]
        KEY_BYTES_FIELD_NUMBER: _ClassVar[int]
        KEY_FIELD_NUMBER: _ClassVar[int]
        SESSION_FIELD_NUMBER: _ClassVar[int]
        SESSION_TOKEN_FIELD_NUMBER: _ClassVar[int]
        TTL_MS_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        holder: str
        key: str
        key_bytes: bytes
        session: str
        session_token: int
        ttl_ms: int
        value: bytes
        def __init__(self, key: _Optional[str] = ..., key_bytes: _Optional[bytes] = ..., holder: _Optional[str] = ..., ttl_ms: _Optional[int] = ..., value: _Optional[bytes] = ..., session: _Optional[str] = ..., session_token: _Optional[int] = ...) -> None: ...
    class Condition(_message.Message):
        __slots__ = ["absent", "fence", "key", "key_bytes", "token", "version"]
        ABSENT_FIELD_NUMBER: _ClassVar[int]
        FENCE_FIELD_NUMBER: _ClassVar[int]
        KEY_BYTES_FIELD_NUMBER: _ClassVar[int]
        KEY_FIELD_NUMBER: _ClassVar[int]
        TOKEN_FIELD_NUMBER: _ClassVar[int]
        VERSION_FIELD_NUMBER: _ClassVar[int]
        absent: bool
        fence: CommitRequest.Fence
        key: str
        key_bytes: bytes
        token: int
        version: int
        def __init__(self, key: _Optional[str] = ..., key_bytes: _Optional[bytes] = ..., version: _Optional[int] = ..., absent: bool = ..., token: _Optional[int] = ..., fence: _Optional[_Union[CommitRequest.Fence, _Mapping]] = ...) -> None: ...
    class Fence(_message.Message):
        __slots__ = ["lease_key", "lease_key_bytes", "token"]
        LEASE_KEY_BYTES_FIELD_NUMBER: _ClassVar[int]
        LEASE_KEY_FIELD_NUMBER: _ClassVar[int]
        TOKEN_FIELD_NUMBER: _ClassVar[int]
        lease_key: str
        lease_key_bytes: bytes
        token: int
        def __init__(self, lease_key: _Optional[str] = ..., lease_key_bytes: _Optional[bytes] = ..., token: _Optional[int] = ...) -> None: ...
    class Key(_message.Message):
        __slots__ = ["key", "key_bytes"]
        KEY_BYTES_FIELD_NUMBER: _ClassVar[int]
        KEY_FIELD_NUMBER: _ClassVar[int]
        key: str
        key_bytes: bytes
        def __init__(self, key: _Optional[str] = ..., key_bytes: _Optional[bytes] = ...) -> None: ...
    class Operation(_message.Message):
        __slots__ = ["acquire", "delete", "get", "put", "release"]
        ACQUIRE_FIELD_NUMBER: _ClassVar[int]
        DELETE_FIELD_NUMBER: _ClassVar[int]
        GET_FIELD_NUMBER: _ClassVar[int]
        PUT_FIELD_NUMBER: _ClassVar[int]
        RELEASE_FIELD_NUMBER: _ClassVar[int]
        acquire: CommitRequest.Acquire
        delete: CommitRequest.Key
        get: CommitRequest.Key
        put: CommitRequest.Write
        release: CommitRequest.Release
        def __init__(self, get: _Optional[_Union[CommitRequest.Key, _Mapping]] = ..., put: _Optional[_Union[CommitRequest.Write, _Mapping]] = ..., delete: _Optional[_Union[CommitRequest.Key, _Mapping]] = ..., acquire: _Optional[_Union[CommitRequest.Acquire, _Mapping]] = ..., release: _Optional[_Union[CommitRequest.Release, _Mapping]] = ...) -> None: ...
    class Release(_message.Message):
        __slots__ = ["key", "key_bytes", "successor", "token"]
        KEY_BYTES_FIELD_NUMBER: _ClassVar[int]
        KEY_FIELD_NUMBER: _ClassVar[int]
        SUCCESSOR_FIELD_NUMBER: _ClassVar[int]
        TOKEN_FIELD_NUMBER: _ClassVar[int]
        key: str
        key_bytes: bytes
        successor: str
        token: int
        def __init__(self, key: _Optional[str] = ..., key_bytes: _Optional[bytes] = ..., token: _Optional[int] = ..., successor: _Optional[str] = ...) -> None: ...
    class Write(_message.Message):
        __slots__ = ["key", "key_bytes", "session", "session_token", "value"]
        KEY_BYTES_FIELD_NUMBER: _ClassVar[int]
        KEY_FIELD_NUMBER: _ClassVar[int]
        SESSION_FIELD_NUMBER: _ClassVar[int]
        SESSION_TOKEN_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        key_bytes: bytes
        session: str
        session_token: int
        value: bytes
        def __init__(self, key: _Optional[str] = ..., key_bytes: _Optional[bytes] = ..., value: _Optional[bytes] = ..., session: _Optional[str] = ..., session_token: _Optional[int] = ...) -> None: ...
    CONDITIONS_FIELD_NUMBER: _ClassVar[int]
    IDEMPOTENCY_KEY_FIELD_NUMBER: _ClassVar[int]
    OPERATIONS_FIELD_NUMBER: _ClassVar[int]
    PERMIT_FIELD_NUMBER: _ClassVar[int]
    conditions: _containers.RepeatedCompositeFieldContainer[CommitRequest.Condition]
    idempotency_key: str
    operations: _containers.RepeatedCompositeFieldContainer[CommitRequest.Operation]
    permit: str
    def __init__(self, conditions: _Optional[_Iterable[_Union[CommitRequest.Condition, _Mapping]]] = ..., operations: _Optional[_Iterable[_Union[CommitRequest.Operation, _Mapping]]] = ..., idempotency_key: _Optional[str] = ..., permit: _Optional[str] = ...) -> None: ...

class CommitResponse(_message.Message):
    __slots__ = ["epoch", "permit", "results", "version"]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    PERMIT_FIELD_NUMBER: _ClassVar[int]
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    epoch: int
    permit: str
    results: _containers.RepeatedCompositeFieldContainer[Entry]
    version: int
    def __init__(self, version: _Optional[int] = ..., epoch: _Optional[int] = ..., results: _Optional[_Iterable[_Union[Entry, _Mapping]]] = ..., permit: _Optional[str] = ...) -> None: ...

class DeletePrefixRequest(_message.Message):
    __slots__ = ["allow_empty_prefix", "page_token", "permit", "prefix", "prefix_bytes"]
    ALLOW_EMPTY_PREFIX_FIELD_NUMBER: _ClassVar[int]
    PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    PERMIT_FIELD_NUMBER: _ClassVar[int]
    PREFIX_BYTES_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    allow_empty_prefix: bool
    page_token: str
    permit: str
    prefix: str
    prefix_bytes: bytes
    def __init__(self, prefix: _Optional[str] = ..., prefix_bytes: _Optional[bytes] = ..., allow_empty_prefix: bool = ..., page_token: _Optional[str] = ..., permit: _Optional[str] = ...) -> None: ...

class DeleteRequest(_message.Message):
    __slots__ = ["idempotency_key", "if_version", "key", "key_bytes", "permit", "token"]
    IDEMPOTENCY_KEY_FIELD_NUMBER: _ClassVar[int]
    IF_VERSION_FIELD_NUMBER: _ClassVar[int]
    KEY_BYTES_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    PERMIT_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    idempotency_key: str
    if_version: int
    key: str
    key_bytes: bytes
    permit: str
    token: int
    def __init__(self, key: _Optional[str] = ..., key_bytes: _Optional[bytes] = ..., if_version: _Optional[int] = ..., token: _Optional[int] = ..., idempotency_key: _Optional[str] = ..., permit: _Optional[str] = ...) -> None: ...

class Entry(_message.Message):
    __slots__ = ["epoch", "holder", "holder_count", "is_offered", "is_session", "key", "key_bytes", "permit", "permits", "revoked_by", "session", "shared", "token", "ttl_ms", "valid_ms", "value", "version"]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    HOLDER_COUNT_FIELD_NUMBER: _ClassVar[int]
    HOLDER_FIELD_NUMBER: _ClassVar[int]
    IS_OFFERED_FIELD_NUMBER: _ClassVar[int]
    IS_SESSION_FIELD_NUMBER: _ClassVar[int]
    KEY_BYTES_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    PERMITS_FIELD_NUMBER: _ClassVar[int]
    PERMIT_FIELD_NUMBER: _ClassVar[int]
    REVOKED_BY_FIELD_NUMBER: _ClassVar[int]
    SESSION_FIELD_NUMBER: _ClassVar[int]
    SHARED_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    VALID_MS_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    epoch: int
    holder: str
    holder_count: int
    is_offered: bool
    is_session: bool
    key: str
    key_bytes: bytes
    permit: str
    permits: int
    revoked_by: str
    session: str
    shared: bool
    token: int
    ttl_ms: int
    valid_ms: int
    value: bytes
    version: int
    def __init__(self, key: _Optional[str] = ..., key_bytes: _Optional[bytes] = ..., value: _Optional[bytes] = ..., version: _Optional[int] = ..., token: _Optional[int] = ..., holder: _Optional[str] = ..., ttl_ms: _Optional[int] = ..., valid_ms: _Optional[int] = ..., epoch: _Optional[int] = ..., permit: _Optional[str] = ..., session: _Optional[str] = ..., permits: _Optional[int] = ..., shared: bool = ..., holder_count: _Optional[int] = ..., is_session: bool = ..., is_offered: bool = ..., revoked_by: _Optional[str] = ...) -> None: ...

class Failure(_message.Message):
    __slots__ = ["current", "failed_condition", "message", "permit", "reason"]
    class Reason(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    CONDITION_FAILED: Failure.Reason
    CURRENT_FIELD_NUMBER: _ClassVar[int]
    FAILED_CONDITION_FIELD_NUMBER: _ClassVar[int]
    HISTORY_LOST: Failure.Reason
    INVALID: Failure.Reason
    LEASE_HELD: Failure.Reason
    LEASE_LOST: Failure.Reason
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    NOT_FOUND: Failure.Reason
    OUTCOME_UNKNOWN: Failure.Reason
    OVERLOADED: Failure.Reason
    PERMISSION_DENIED: Failure.Reason
    PERMIT_FIELD_NUMBER: _ClassVar[int]
    PERMIT_REQUIRED: Failure.Reason
    QUOTA_EXCEEDED: Failure.Reason
    REASON_FIELD_NUMBER: _ClassVar[int]
    REASON_UNSPECIFIED: Failure.Reason
    TOO_LARGE: Failure.Reason
    UNAVAILABLE: Failure.Reason
    WRONG_CLUSTER: Failure.Reason
    current: Entry
    failed_condition: int
    message: str
    permit: str
    reason: Failure.Reason
    def __init__(self, reason: _Optional[_Union[Failure.Reason, str]] = ..., message: _Optional[str] = ..., current: _Optional[_Union[Entry, _Mapping]] = ..., failed_condition: _Optional[int] = ..., permit: _Optional[str] = ...) -> None: ...

class GetRequest(_message.Message):
    __slots__ = ["key", "key_bytes"]
    KEY_BYTES_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    key: str
    key_bytes: bytes
    def __init__(self, key: _Optional[str] = ..., key_bytes: _Optional[bytes] = ...) -> None: ...

class LeaseHistory(_message.Message):
    __slots__ = ["is_complete", "leases"]
    IS_COMPLETE_FIELD_NUMBER: _ClassVar[int]
    LEASES_FIELD_NUMBER: _ClassVar[int]
    is_complete: bool
    leases: _containers.RepeatedCompositeFieldContainer[LeaseInfo]
    def __init__(self, leases: _Optional[_Iterable[_Union[LeaseInfo, _Mapping]]] = ..., is_complete: bool = ...) -> None: ...

class LeaseInfo(_message.Message):
    __slots__ = ["entry", "state", "times"]
    class State(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    ENTRY_FIELD_NUMBER: _ClassVar[int]
    EXPIRED: LeaseInfo.State
    HELD: LeaseInfo.State
    RELEASED: LeaseInfo.State
    REVOKED: LeaseInfo.State
    STATE_FIELD_NUMBER: _ClassVar[int]
    STATE_UNSPECIFIED: LeaseInfo.State
    TIMES_FIELD_NUMBER: _ClassVar[int]
    entry: Entry
    state: LeaseInfo.State
    times: _protocol_pb2.LeaseTimes
    def __init__(self, entry: _Optional[_Union[Entry, _Mapping]] = ..., state: _Optional[_Union[LeaseInfo.State, str]] = ..., times: _Optional[_Union[_protocol_pb2.LeaseTimes, _Mapping]] = ...) -> None: ...

class ListAttachedRequest(_message.Message):
    __slots__ = ["keys_only", "limit", "page_token", "prefix", "prefix_bytes", "session"]
    KEYS_ONLY_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    PREFIX_BYTES_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    SESSION_FIELD_NUMBER: _ClassVar[int]
    keys_only: bool
    limit: int
    page_token: str
    prefix: str
    prefix_bytes: bytes
    session: str
    def __init__(self, session: _Optional[str] = ..., prefix: _Optional[str] = ..., prefix_bytes: _Optional[bytes] = ..., limit: _Optional[int] = ..., keys_only: bool = ..., page_token: _Optional[str] = ...) -> None: ...

class ListAttachedResponse(_message.Message):
    __slots__ = ["entries", "next_page_token"]
    ENTRIES_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    entries: _containers.RepeatedCompositeFieldContainer[Entry]
    next_page_token: str
    def __init__(self, entries: _Optional[_Iterable[_Union[Entry, _Mapping]]] = ..., next_page_token: _Optional[str] = ...) -> None: ...

class ListLeasesRequest(_message.Message):
    __slots__ = ["holder", "keys_only", "limit", "page_token", "prefix", "prefix_bytes", "sessions_only"]
    HOLDER_FIELD_NUMBER: _ClassVar[int]
    KEYS_ONLY_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    PREFIX_BYTES_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    SESSIONS_ONLY_FIELD_NUMBER: _ClassVar[int]
    holder: str
    keys_only: bool
    limit: int
    page_token: str
    prefix: str
    prefix_bytes: bytes
    sessions_only: bool
    def __init__(self, prefix: _Optional[str] = ..., prefix_bytes: _Optional[bytes] = ..., holder: _Optional[str] = ..., limit: _Optional[int] = ..., keys_only: bool = ..., page_token: _Optional[str] = ..., sessions_only: bool = ...) -> None: ...

class ListLeasesResponse(_message.Message):
    __slots__ = ["leases", "next_page_token"]
    LEASES_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    leases: _containers.RepeatedCompositeFieldContainer[LeaseInfo]
    next_page_token: str
    def __init__(self, leases: _Optional[_Iterable[_Union[LeaseInfo, _Mapping]]] = ..., next_page_token: _Optional[str] = ...) -> None: ...

class ListRequest(_message.Message):
    __slots__ = ["keys_only", "limit", "page_token", "prefix", "prefix_bytes"]
    KEYS_ONLY_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    PREFIX_BYTES_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    keys_only: bool
    limit: int
    page_token: str
    prefix: str
    prefix_bytes: bytes
    def __init__(self, prefix: _Optional[str] = ..., prefix_bytes: _Optional[bytes] = ..., limit: _Optional[int] = ..., keys_only: bool = ..., page_token: _Optional[str] = ...) -> None: ...

class ListResponse(_message.Message):
    __slots__ = ["cursor", "entries", "next_page_token"]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    ENTRIES_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    cursor: str
    entries: _containers.RepeatedCompositeFieldContainer[Entry]
    next_page_token: str
    def __init__(self, entries: _Optional[_Iterable[_Union[Entry, _Mapping]]] = ..., next_page_token: _Optional[str] = ..., cursor: _Optional[str] = ...) -> None: ...

class LockRequest(_message.Message):
    __slots__ = ["holder", "idempotency_key", "key", "key_bytes", "permits", "session", "session_token", "shared", "ttl_ms", "value"]
    HOLDER_FIELD_NUMBER: _ClassVar[int]
    IDEMPOTENCY_KEY_FIELD_NUMBER: _ClassVar[int]
    KEY_BYTES_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    PERMITS_FIELD_NUMBER: _ClassVar[int]
    SESSION_FIELD_NUMBER: _ClassVar[int]
    SESSION_TOKEN_FIELD_NUMBER: _ClassVar[int]
    SHARED_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    holder: str
    idempotency_key: str
    key: str
    key_bytes: bytes
    permits: int
    session: str
    session_token: int
    shared: bool
    ttl_ms: int
    value: bytes
    def __init__(self, key: _Optional[str] = ..., key_bytes: _Optional[bytes] = ..., holder: _Optional[str] = ..., ttl_ms: _Optional[int] = ..., value: _Optional[bytes] = ..., idempotency_key: _Optional[str] = ..., session: _Optional[str] = ..., session_token: _Optional[int] = ..., permits: _Optional[int] = ..., shared: bool = ...) -> None: ...

class Permit(_message.Message):
    __slots__ = ["permit"]
    PERMIT_FIELD_NUMBER: _ClassVar[int]
    permit: str
    def __init__(self, permit: _Optional[str] = ...) -> None: ...

class PermitRequest(_message.Message):
    __slots__ = ["key", "key_bytes", "prefix"]
    KEY_BYTES_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    key: str
    key_bytes: bytes
    prefix: bool
    def __init__(self, key: _Optional[str] = ..., key_bytes: _Optional[bytes] = ..., prefix: bool = ...) -> None: ...

class PipelineRequest(_message.Message):
    __slots__ = ["requests", "timeout_ms"]
    class Call(_message.Message):
        __slots__ = ["get", "id", "renew"]
        GET_FIELD_NUMBER: _ClassVar[int]
        ID_FIELD_NUMBER: _ClassVar[int]
        RENEW_FIELD_NUMBER: _ClassVar[int]
        get: GetRequest
        id: int
        renew: RenewLeaseRequest
        def __init__(self, id: _Optional[int] = ..., get: _Optional[_Union[GetRequest, _Mapping]] = ..., renew: _Optional[_Union[RenewLeaseRequest, _Mapping]] = ...) -> None: ...
    REQUESTS_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    requests: _containers.RepeatedCompositeFieldContainer[PipelineRequest.Call]
    timeout_ms: int
    def __init__(self, requests: _Optional[_Iterable[_Union[PipelineRequest.Call, _Mapping]]] = ..., timeout_ms: _Optional[int] = ...) -> None: ...

class PipelineResponse(_message.Message):
    __slots__ = ["results"]
    class Result(_message.Message):
        __slots__ = ["entry", "error", "id", "retry_after_ms"]
        ENTRY_FIELD_NUMBER: _ClassVar[int]
        ERROR_FIELD_NUMBER: _ClassVar[int]
        ID_FIELD_NUMBER: _ClassVar[int]
        RETRY_AFTER_MS_FIELD_NUMBER: _ClassVar[int]
        entry: Entry
        error: Failure
        id: int
        retry_after_ms: int
        def __init__(self, id: _Optional[int] = ..., entry: _Optional[_Union[Entry, _Mapping]] = ..., error: _Optional[_Union[Failure, _Mapping]] = ..., retry_after_ms: _Optional[int] = ...) -> None: ...
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    results: _containers.RepeatedCompositeFieldContainer[PipelineResponse.Result]
    def __init__(self, results: _Optional[_Iterable[_Union[PipelineResponse.Result, _Mapping]]] = ...) -> None: ...

class PutRequest(_message.Message):
    __slots__ = ["idempotency_key", "if_absent", "if_version", "key", "key_bytes", "permit", "session", "session_token", "token", "value"]
    IDEMPOTENCY_KEY_FIELD_NUMBER: _ClassVar[int]
    IF_ABSENT_FIELD_NUMBER: _ClassVar[int]
    IF_VERSION_FIELD_NUMBER: _ClassVar[int]
    KEY_BYTES_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    PERMIT_FIELD_NUMBER: _ClassVar[int]
    SESSION_FIELD_NUMBER: _ClassVar[int]
    SESSION_TOKEN_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    idempotency_key: str
    if_absent: bool
    if_version: int
    key: str
    key_bytes: bytes
    permit: str
    session: str
    session_token: int
    token: int
    value: bytes
    def __init__(self, key: _Optional[str] = ..., key_bytes: _Optional[bytes] = ..., value: _Optional[bytes] = ..., if_version: _Optional[int] = ..., if_absent: bool = ..., token: _Optional[int] = ..., idempotency_key: _Optional[str] = ..., permit: _Optional[str] = ..., session: _Optional[str] = ..., session_token: _Optional[int] = ...) -> None: ...

class ReleaseLeaseRequest(_message.Message):
    __slots__ = ["idempotency_key", "key", "key_bytes", "permit", "token"]
    IDEMPOTENCY_KEY_FIELD_NUMBER: _ClassVar[int]
    KEY_BYTES_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    PERMIT_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    idempotency_key: str
    key: str
    key_bytes: bytes
    permit: str
    token: int
    def __init__(self, key: _Optional[str] = ..., key_bytes: _Optional[bytes] = ..., token: _Optional[int] = ..., idempotency_key: _Optional[str] = ..., permit: _Optional[str] = ...) -> None: ...

class RenewLeaseRequest(_message.Message):
    __slots__ = ["idempotency_key", "if_version", "key", "key_bytes", "permit", "token", "value"]
    IDEMPOTENCY_KEY_FIELD_NUMBER: _ClassVar[int]
    IF_VERSION_FIELD_NUMBER: _ClassVar[int]
    KEY_BYTES_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    PERMIT_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    idempotency_key: str
    if_version: int
    key: str
    key_bytes: bytes
    permit: str
    token: int
    value: bytes
    def __init__(self, key: _Optional[str] = ..., key_bytes: _Optional[bytes] = ..., token: _Optional[int] = ..., value: _Optional[bytes] = ..., if_version: _Optional[int] = ..., idempotency_key: _Optional[str] = ..., permit: _Optional[str] = ...) -> None: ...

class ResetFenceRequest(_message.Message):
    __slots__ = ["idempotency_key", "key", "key_bytes", "permit"]
    IDEMPOTENCY_KEY_FIELD_NUMBER: _ClassVar[int]
    KEY_BYTES_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    PERMIT_FIELD_NUMBER: _ClassVar[int]
    idempotency_key: str
    key: str
    key_bytes: bytes
    permit: str
    def __init__(self, key: _Optional[str] = ..., key_bytes: _Optional[bytes] = ..., idempotency_key: _Optional[str] = ..., permit: _Optional[str] = ...) -> None: ...

class Resolution(_message.Message):
    __slots__ = ["is_applied"]
    IS_APPLIED_FIELD_NUMBER: _ClassVar[int]
    is_applied: bool
    def __init__(self, is_applied: bool = ...) -> None: ...

class ResolveWriteRequest(_message.Message):
    __slots__ = ["idempotency_key", "key", "key_bytes", "permit"]
    IDEMPOTENCY_KEY_FIELD_NUMBER: _ClassVar[int]
    KEY_BYTES_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    PERMIT_FIELD_NUMBER: _ClassVar[int]
    idempotency_key: str
    key: str
    key_bytes: bytes
    permit: str
    def __init__(self, key: _Optional[str] = ..., key_bytes: _Optional[bytes] = ..., idempotency_key: _Optional[str] = ..., permit: _Optional[str] = ...) -> None: ...

class RevokeLeaseRequest(_message.Message):
    __slots__ = ["idempotency_key", "immediate", "key", "key_bytes", "permit", "token"]
    IDEMPOTENCY_KEY_FIELD_NUMBER: _ClassVar[int]
    IMMEDIATE_FIELD_NUMBER: _ClassVar[int]
    KEY_BYTES_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    PERMIT_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    idempotency_key: str
    immediate: bool
    key: str
    key_bytes: bytes
    permit: str
    token: int
    def __init__(self, key: _Optional[str] = ..., key_bytes: _Optional[bytes] = ..., idempotency_key: _Optional[str] = ..., permit: _Optional[str] = ..., token: _Optional[int] = ..., immediate: bool = ...) -> None: ...

class RevokeLeasesRequest(_message.Message):
    __slots__ = ["holder", "immediate", "page_token", "permit", "prefix", "prefix_bytes"]
    HOLDER_FIELD_NUMBER: _ClassVar[int]
    IMMEDIATE_FIELD_NUMBER: _ClassVar[int]
    PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    PERMIT_FIELD_NUMBER: _ClassVar[int]
    PREFIX_BYTES_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    holder: str
    immediate: bool
    page_token: str
    permit: str
    prefix: str
    prefix_bytes: bytes
    def __init__(self, prefix: _Optional[str] = ..., prefix_bytes: _Optional[bytes] = ..., holder: _Optional[str] = ..., page_token: _Optional[str] = ..., permit: _Optional[str] = ..., immediate: bool = ...) -> None: ...

class SeenVersion(_message.Message):
    __slots__ = ["seen_version"]
    SEEN_VERSION_FIELD_NUMBER: _ClassVar[int]
    seen_version: int
    def __init__(self, seen_version: _Optional[int] = ...) -> None: ...

class TransferLeaseRequest(_message.Message):
    __slots__ = ["idempotency_key", "key", "key_bytes", "permit", "successor", "token"]
    IDEMPOTENCY_KEY_FIELD_NUMBER: _ClassVar[int]
    KEY_BYTES_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    PERMIT_FIELD_NUMBER: _ClassVar[int]
    SUCCESSOR_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    idempotency_key: str
    key: str
    key_bytes: bytes
    permit: str
    successor: str
    token: int
    def __init__(self, key: _Optional[str] = ..., key_bytes: _Optional[bytes] = ..., token: _Optional[int] = ..., successor: _Optional[str] = ..., idempotency_key: _Optional[str] = ..., permit: _Optional[str] = ...) -> None: ...

class WatchRequest(_message.Message):
    __slots__ = ["cursor", "key", "key_bytes", "mark_revocations", "prefix", "skip_renewals"]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    KEY_BYTES_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    MARK_REVOCATIONS_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    SKIP_RENEWALS_FIELD_NUMBER: _ClassVar[int]
    cursor: str
    key: str
    key_bytes: bytes
    mark_revocations: bool
    prefix: bool
    skip_renewals: bool
    def __init__(self, key: _Optional[str] = ..., key_bytes: _Optional[bytes] = ..., prefix: bool = ..., skip_renewals: bool = ..., cursor: _Optional[str] = ..., mark_revocations: bool = ...) -> None: ...

class WatchResponse(_message.Message):
    __slots__ = ["cursor", "events"]
    class Change(_message.Message):
        __slots__ = ["entry", "is_revocation", "type"]
        ENTRY_FIELD_NUMBER: _ClassVar[int]
        IS_REVOCATION_FIELD_NUMBER: _ClassVar[int]
        TYPE_FIELD_NUMBER: _ClassVar[int]
        entry: Entry
        is_revocation: bool
        type: _protocol_pb2.EventType
        def __init__(self, type: _Optional[_Union[_protocol_pb2.EventType, str]] = ..., entry: _Optional[_Union[Entry, _Mapping]] = ..., is_revocation: bool = ...) -> None: ...
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    cursor: str
    events: _containers.RepeatedCompositeFieldContainer[WatchResponse.Change]
    def __init__(self, events: _Optional[_Iterable[_Union[WatchResponse.Change, _Mapping]]] = ..., cursor: _Optional[str] = ...) -> None: ...
