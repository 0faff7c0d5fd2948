from epochkv.api import connection_pb2 as _connection_pb2
from epochkv.api import flow_pb2 as _flow_pb2
from epochkv.api import protocol_pb2 as _protocol_pb2
from epochkv.api import route_pb2 as _route_pb2
from epochkv.api import stream_pb2 as _stream_pb2
from epochkv.api import traffic_pb2 as _traffic_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor
LIST_KIND_ATTACHED: ListKind
LIST_KIND_FENCES: ListKind
LIST_KIND_IDEMPOTENCY_KEYS: ListKind
LIST_KIND_KEYS: ListKind
LIST_KIND_LEASES: ListKind
LIST_KIND_NAMESPACES: ListKind
LIST_KIND_SESSIONS: ListKind
LIST_KIND_SNAPSHOT: ListKind

class Request(_message.Message):
    __slots__ = ["accepts_route_notices", "actor", "after_version", "allow_forwarding", "allow_replica", "call_id", "client_id", "cluster_id", "epoch", "has_value", "holder", "idempotency_hash", "idempotency_key", "if_absent", "if_version", "is_immediate", "is_ordered", "is_prefix", "is_restore", "is_retry", "is_session", "key", "keys_only", "known_routes", "lease_delay_ms", "limit", "list_kind", "operation", "other_route_hashes", "partition", "permit_count", "queued_ms", "repeat_count", "requested_class", "route_hash", "scope", "seen_version", "sequence", "session_key", "session_token", "skip_renewals", "start_after", "starts_term", "stream", "ticket", "timeout_ms", "token", "transaction", "ttl_ms", "value", "wait_ms", "with_lease_times"]
    ACCEPTS_ROUTE_NOTICES_FIELD_NUMBER: _ClassVar[int]
    ACTOR_FIELD_NUMBER: _ClassVar[int]
    AFTER_VERSION_FIELD_NUMBER: _ClassVar[int]
    ALLOW_FORWARDING_FIELD_NUMBER: _ClassVar[int]
    ALLOW_REPLICA_FIELD_NUMBER: _ClassVar[int]
    CALL_ID_FIELD_NUMBER: _ClassVar[int]
    CLIENT_ID_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    HAS_VALUE_FIELD_NUMBER: _ClassVar[int]
    HOLDER_FIELD_NUMBER: _ClassVar[int]
    IDEMPOTENCY_HASH_FIELD_NUMBER: _ClassVar[int]
    IDEMPOTENCY_KEY_FIELD_NUMBER: _ClassVar[int]
    IF_ABSENT_FIELD_NUMBER: _ClassVar[int]
    IF_VERSION_FIELD_NUMBER: _ClassVar[int]
    IS_IMMEDIATE_FIELD_NUMBER: _ClassVar[int]
    IS_ORDERED_FIELD_NUMBER: _ClassVar[int]
    IS_PREFIX_FIELD_NUMBER: _ClassVar[int]
    IS_RESTORE_FIELD_NUMBER: _ClassVar[int]
    IS_RETRY_FIELD_NUMBER: _ClassVar[int]
    IS_SESSION_FIELD_NUMBER: _ClassVar[int]
    KEYS_ONLY_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    KNOWN_ROUTES_FIELD_NUMBER: _ClassVar[int]
    LEASE_DELAY_MS_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    LIST_KIND_FIELD_NUMBER: _ClassVar[int]
    OPERATION_FIELD_NUMBER: _ClassVar[int]
    OTHER_ROUTE_HASHES_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    PERMIT_COUNT_FIELD_NUMBER: _ClassVar[int]
    QUEUED_MS_FIELD_NUMBER: _ClassVar[int]
    REPEAT_COUNT_FIELD_NUMBER: _ClassVar[int]
    REQUESTED_CLASS_FIELD_NUMBER: _ClassVar[int]
    ROUTE_HASH_FIELD_NUMBER: _ClassVar[int]
    SCOPE_FIELD_NUMBER: _ClassVar[int]
    SEEN_VERSION_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    SESSION_KEY_FIELD_NUMBER: _ClassVar[int]
    SESSION_TOKEN_FIELD_NUMBER: _ClassVar[int]
    SKIP_RENEWALS_FIELD_NUMBER: _ClassVar[int]
    STARTS_TERM_FIELD_NUMBER: _ClassVar[int]
    START_AFTER_FIELD_NUMBER: _ClassVar[int]
    STREAM_FIELD_NUMBER: _ClassVar[int]
    TICKET_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    WAIT_MS_FIELD_NUMBER: _ClassVar[int]
    WITH_LEASE_TIMES_FIELD_NUMBER: _ClassVar[int]
    accepts_route_notices: bool
    actor: str
    after_version: int
    allow_forwarding: bool
    allow_replica: bool
    call_id: int
    client_id: int
    cluster_id: int
    epoch: int
    has_value: bool
    holder: bytes
    idempotency_hash: int
    idempotency_key: bytes
    if_absent: bool
    if_version: int
    is_immediate: bool
    is_ordered: bool
    is_prefix: bool
    is_restore: bool
    is_retry: bool
    is_session: bool
    key: bytes
    keys_only: bool
    known_routes: _route_pb2.KnownRoutes
    lease_delay_ms: int
    limit: int
    list_kind: ListKind
    operation: _protocol_pb2.Operation
    other_route_hashes: _containers.RepeatedScalarFieldContainer[int]
    partition: int
    permit_count: int
    queued_ms: int
    repeat_count: int
    requested_class: _flow_pb2.RequestClass
    route_hash: int
    scope: int
    seen_version: int
    sequence: int
    session_key: bytes
    session_token: int
    skip_renewals: bool
    start_after: bytes
    starts_term: bool
    stream: _stream_pb2.StreamChange
    ticket: int
    timeout_ms: int
    token: int
    transaction: _protocol_pb2.Transaction
    ttl_ms: int
    value: bytes
    wait_ms: int
    with_lease_times: bool
    def __init__(self, call_id: _Optional[int] = ..., operation: _Optional[_Union[_protocol_pb2.Operation, str]] = ..., cluster_id: _Optional[int] = ..., partition: _Optional[int] = ..., epoch: _Optional[int] = ..., key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., client_id: _Optional[int] = ..., sequence: _Optional[int] = ..., seen_version: _Optional[int] = ..., is_retry: bool = ..., token: _Optional[int] = ..., if_version: _Optional[int] = ..., if_absent: bool = ..., has_value: bool = ..., holder: _Optional[bytes] = ..., ttl_ms: _Optional[int] = ..., ticket: _Optional[int] = ..., wait_ms: _Optional[int] = ..., transaction: _Optional[_Union[_protocol_pb2.Transaction, _Mapping]] = ..., start_after: _Optional[bytes] = ..., limit: _Optional[int] = ..., keys_only: bool = ..., is_prefix: bool = ..., after_version: _Optional[int] = ..., skip_renewals: bool = ..., route_hash: _Optional[int] = ..., allow_forwarding: bool = ..., idempotency_key: _Optional[bytes] = ..., scope: _Optional[int] = ..., repeat_count: _Optional[int] = ..., is_restore: bool = ..., timeout_ms: _Optional[int] = ..., stream: _Optional[_Union[_stream_pb2.StreamChange, _Mapping]] = ..., list_kind: _Optional[_Union[ListKind, str]] = ..., with_lease_times: bool = ..., accepts_route_notices: bool = ..., allow_replica: bool = ..., other_route_hashes: _Optional[_Iterable[int]] = ..., known_routes: _Optional[_Union[_route_pb2.KnownRoutes, _Mapping]] = ..., starts_term: bool = ..., idempotency_hash: _Optional[int] = ..., lease_delay_ms: _Optional[int] = ..., is_ordered: bool = ..., is_immediate: bool = ..., requested_class: _Optional[_Union[_flow_pb2.RequestClass, str]] = ..., session_key: _Optional[bytes] = ..., session_token: _Optional[int] = ..., permit_count: _Optional[int] = ..., is_session: bool = ..., actor: _Optional[str] = ..., queued_ms: _Optional[int] = ...) -> None: ...

class Response(_message.Message):
    __slots__ = ["call_id", "cluster_id", "commit_version", "epoch", "events", "failed_condition", "failed_operation_number", "failed_token_conditions", "greeting", "has_more", "holder", "holder_count", "is_offered", "is_seen_version_stale", "is_session", "lease_times", "message", "needs_connection", "next_start_after", "permit_count", "predecessor_cluster_ids", "read_replicas", "records", "request_delay_ms", "retry_after_ms", "root_count", "route_changes", "route_revision", "routes", "session_key", "session_token", "status", "stream_update", "ticket", "token", "traffic", "ttl_ms", "value", "version", "window", "windows"]
    CALL_ID_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    COMMIT_VERSION_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    FAILED_CONDITION_FIELD_NUMBER: _ClassVar[int]
    FAILED_OPERATION_NUMBER_FIELD_NUMBER: _ClassVar[int]
    FAILED_TOKEN_CONDITIONS_FIELD_NUMBER: _ClassVar[int]
    GREETING_FIELD_NUMBER: _ClassVar[int]
    HAS_MORE_FIELD_NUMBER: _ClassVar[int]
    HOLDER_COUNT_FIELD_NUMBER: _ClassVar[int]
    HOLDER_FIELD_NUMBER: _ClassVar[int]
    IS_OFFERED_FIELD_NUMBER: _ClassVar[int]
    IS_SEEN_VERSION_STALE_FIELD_NUMBER: _ClassVar[int]
    IS_SESSION_FIELD_NUMBER: _ClassVar[int]
    LEASE_TIMES_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    NEEDS_CONNECTION_FIELD_NUMBER: _ClassVar[int]
    NEXT_START_AFTER_FIELD_NUMBER: _ClassVar[int]
    PERMIT_COUNT_FIELD_NUMBER: _ClassVar[int]
    PREDECESSOR_CLUSTER_IDS_FIELD_NUMBER: _ClassVar[int]
    READ_REPLICAS_FIELD_NUMBER: _ClassVar[int]
    RECORDS_FIELD_NUMBER: _ClassVar[int]
    REQUEST_DELAY_MS_FIELD_NUMBER: _ClassVar[int]
    RETRY_AFTER_MS_FIELD_NUMBER: _ClassVar[int]
    ROOT_COUNT_FIELD_NUMBER: _ClassVar[int]
    ROUTES_FIELD_NUMBER: _ClassVar[int]
    ROUTE_CHANGES_FIELD_NUMBER: _ClassVar[int]
    ROUTE_REVISION_FIELD_NUMBER: _ClassVar[int]
    SESSION_KEY_FIELD_NUMBER: _ClassVar[int]
    SESSION_TOKEN_FIELD_NUMBER: _ClassVar[int]
    STATUS_FIELD_NUMBER: _ClassVar[int]
    STREAM_UPDATE_FIELD_NUMBER: _ClassVar[int]
    TICKET_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    TRAFFIC_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    WINDOWS_FIELD_NUMBER: _ClassVar[int]
    WINDOW_FIELD_NUMBER: _ClassVar[int]
    call_id: int
    cluster_id: int
    commit_version: int
    epoch: int
    events: _containers.RepeatedCompositeFieldContainer[_protocol_pb2.Event]
    failed_condition: int
    failed_operation_number: int
    failed_token_conditions: _containers.RepeatedScalarFieldContainer[int]
    greeting: _connection_pb2.Greeting
    has_more: bool
    holder: bytes
    holder_count: int
    is_offered: bool
    is_seen_version_stale: bool
    is_session: bool
    lease_times: _protocol_pb2.LeaseTimes
    message: str
    needs_connection: bool
    next_start_after: bytes
    permit_count: int
    predecessor_cluster_ids: _containers.RepeatedScalarFieldContainer[int]
    read_replicas: int
    records: _containers.RepeatedCompositeFieldContainer[_protocol_pb2.Record]
    request_delay_ms: int
    retry_after_ms: int
    root_count: int
    route_changes: _route_pb2.RouteChanges
    route_revision: int
    routes: _containers.RepeatedCompositeFieldContainer[_route_pb2.Route]
    session_key: bytes
    session_token: int
    status: _protocol_pb2.Status
    stream_update: _stream_pb2.StreamUpdate
    ticket: int
    token: int
    traffic: _traffic_pb2.Traffic
    ttl_ms: int
    value: bytes
    version: int
    window: int
    windows: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, call_id: _Optional[int] = ..., status: _Optional[_Union[_protocol_pb2.Status, str]] = ..., epoch: _Optional[int] = ..., commit_version: _Optional[int] = ..., version: _Optional[int] = ..., value: _Optional[bytes] = ..., token: _Optional[int] = ..., holder: _Optional[bytes] = ..., ttl_ms: _Optional[int] = ..., ticket: _Optional[int] = ..., records: _Optional[_Iterable[_Union[_protocol_pb2.Record, _Mapping]]] = ..., has_more: bool = ..., events: _Optional[_Iterable[_Union[_protocol_pb2.Event, _Mapping]]] = ..., routes: _Optional[_Iterable[_Union[_route_pb2.Route, _Mapping]]] = ..., cluster_id: _Optional[int] = ..., root_count: _Optional[int] = ..., message: _Optional[str] = ..., failed_condition: _Optional[int] = ..., greeting: _Optional[_Union[_connection_pb2.Greeting, _Mapping]] = ..., predecessor_cluster_ids: _Optional[_Iterable[int]] = ..., retry_after_ms: _Optional[int] = ..., stream_update: _Optional[_Union[_stream_pb2.StreamUpdate, _Mapping]] = ..., failed_token_conditions: _Optional[_Iterable[int]] = ..., lease_times: _Optional[_Union[_protocol_pb2.LeaseTimes, _Mapping]] = ..., next_start_after: _Optional[bytes] = ..., traffic: _Optional[_Union[_traffic_pb2.Traffic, _Mapping]] = ..., read_replicas: _Optional[int] = ..., route_changes: _Optional[_Union[_route_pb2.RouteChanges, _Mapping]] = ..., request_delay_ms: _Optional[int] = ..., route_revision: _Optional[int] = ..., is_seen_version_stale: bool = ..., failed_operation_number: _Optional[int] = ..., window: _Optional[int] = ..., needs_connection: bool = ..., session_key: _Optional[bytes] = ..., session_token: _Optional[int] = ..., permit_count: _Optional[int] = ..., holder_count: _Optional[int] = ..., is_session: bool = ..., is_offered: bool = ..., windows: _Optional[_Iterable[int]] = ...) -> None: ...

class ListKind(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []
