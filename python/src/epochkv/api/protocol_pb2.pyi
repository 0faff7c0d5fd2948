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
LIST_KIND_FENCES: ListKind
LIST_KIND_IDEMPOTENCY_KEYS: ListKind
LIST_KIND_KEYS: ListKind
LIST_KIND_LEASES: ListKind
LIST_KIND_SNAPSHOT: ListKind
OPERATION_ADMIN: Operation
OPERATION_DELETE: Operation
OPERATION_FENCE_RESET: Operation
OPERATION_GET: Operation
OPERATION_IDEMPOTENCY_RESTORE: Operation
OPERATION_LEASE_ACQUIRE: Operation
OPERATION_LEASE_HISTORY: Operation
OPERATION_LEASE_RELEASE: Operation
OPERATION_LEASE_RENEW: Operation
OPERATION_LEASE_REVOKE: Operation
OPERATION_LIST: Operation
OPERATION_LOCK_CANCEL: Operation
OPERATION_LOCK_ENQUEUE: Operation
OPERATION_LOCK_REFRESH: Operation
OPERATION_LOCK_WAIT: Operation
OPERATION_PROBE: Operation
OPERATION_PUT: Operation
OPERATION_RAISE_VERSION: Operation
OPERATION_RESOLVE: Operation
OPERATION_ROUTES: Operation
OPERATION_SUBSCRIBE: Operation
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

class DatagramControl(_message.Message):
    __slots__ = ["client_spi", "unanswered_packets"]
    CLIENT_SPI_FIELD_NUMBER: _ClassVar[int]
    UNANSWERED_PACKETS_FIELD_NUMBER: _ClassVar[int]
    client_spi: int
    unanswered_packets: _containers.RepeatedScalarFieldContainer[bytes]
    def __init__(self, client_spi: _Optional[int] = ..., unanswered_packets: _Optional[_Iterable[bytes]] = ...) -> None: ...

class DatagramOffer(_message.Message):
    __slots__ = ["client_spi", "seed", "server_spi"]
    CLIENT_SPI_FIELD_NUMBER: _ClassVar[int]
    SEED_FIELD_NUMBER: _ClassVar[int]
    SERVER_SPI_FIELD_NUMBER: _ClassVar[int]
    client_spi: int
    seed: bytes
    server_spi: int
    def __init__(self, client_spi: _Optional[int] = ..., server_spi: _Optional[int] = ..., seed: _Optional[bytes] = ...) -> None: ...

class Endpoint(_message.Message):
    __slots__ = ["address", "name"]
    ADDRESS_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    address: str
    name: str
    def __init__(self, name: _Optional[str] = ..., address: _Optional[str] = ...) -> None: ...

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

class Greeting(_message.Message):
    __slots__ = ["accepts_datagrams", "address", "cluster_id", "datagram_offer", "member_name", "protocol_version", "shares_connections"]
    ACCEPTS_DATAGRAMS_FIELD_NUMBER: _ClassVar[int]
    ADDRESS_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    DATAGRAM_OFFER_FIELD_NUMBER: _ClassVar[int]
    MEMBER_NAME_FIELD_NUMBER: _ClassVar[int]
    PROTOCOL_VERSION_FIELD_NUMBER: _ClassVar[int]
    SHARES_CONNECTIONS_FIELD_NUMBER: _ClassVar[int]
    accepts_datagrams: bool
    address: str
    cluster_id: int
    datagram_offer: DatagramOffer
    member_name: str
    protocol_version: int
    shares_connections: bool
    def __init__(self, protocol_version: _Optional[int] = ..., member_name: _Optional[str] = ..., cluster_id: _Optional[int] = ..., address: _Optional[str] = ..., accepts_datagrams: bool = ..., datagram_offer: _Optional[_Union[DatagramOffer, _Mapping]] = ..., shares_connections: bool = ...) -> None: ...

class Hello(_message.Message):
    __slots__ = ["expected_address", "expected_cluster_id", "expected_member_name", "has_renewals", "is_gateway", "max_protocol_version", "member_name", "protocol_version", "return_address"]
    EXPECTED_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_MEMBER_NAME_FIELD_NUMBER: _ClassVar[int]
    HAS_RENEWALS_FIELD_NUMBER: _ClassVar[int]
    IS_GATEWAY_FIELD_NUMBER: _ClassVar[int]
    MAX_PROTOCOL_VERSION_FIELD_NUMBER: _ClassVar[int]
    MEMBER_NAME_FIELD_NUMBER: _ClassVar[int]
    PROTOCOL_VERSION_FIELD_NUMBER: _ClassVar[int]
    RETURN_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    expected_address: str
    expected_cluster_id: int
    expected_member_name: str
    has_renewals: bool
    is_gateway: bool
    max_protocol_version: int
    member_name: str
    protocol_version: int
    return_address: str
    def __init__(self, protocol_version: _Optional[int] = ..., member_name: _Optional[str] = ..., max_protocol_version: _Optional[int] = ..., expected_member_name: _Optional[str] = ..., expected_cluster_id: _Optional[int] = ..., expected_address: _Optional[str] = ..., return_address: _Optional[str] = ..., is_gateway: bool = ..., has_renewals: bool = ...) -> None: ...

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

class Notification(_message.Message):
    __slots__ = ["partition", "prefix_index", "version"]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    PREFIX_INDEX_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    partition: int
    prefix_index: int
    version: int
    def __init__(self, prefix_index: _Optional[int] = ..., partition: _Optional[int] = ..., version: _Optional[int] = ...) -> None: ...

class Positions(_message.Message):
    __slots__ = ["partitions", "versions"]
    PARTITIONS_FIELD_NUMBER: _ClassVar[int]
    VERSIONS_FIELD_NUMBER: _ClassVar[int]
    partitions: _containers.RepeatedScalarFieldContainer[int]
    versions: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, partitions: _Optional[_Iterable[int]] = ..., versions: _Optional[_Iterable[int]] = ...) -> None: ...

class Record(_message.Message):
    __slots__ = ["fence", "holder", "idempotency_hash", "key", "lease_times", "token", "ttl_ms", "value", "version"]
    FENCE_FIELD_NUMBER: _ClassVar[int]
    HOLDER_FIELD_NUMBER: _ClassVar[int]
    IDEMPOTENCY_HASH_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    LEASE_TIMES_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    fence: Fence
    holder: bytes
    idempotency_hash: int
    key: bytes
    lease_times: LeaseTimes
    token: int
    ttl_ms: int
    value: bytes
    version: int
    def __init__(self, key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., version: _Optional[int] = ..., token: _Optional[int] = ..., holder: _Optional[bytes] = ..., ttl_ms: _Optional[int] = ..., lease_times: _Optional[_Union[LeaseTimes, _Mapping]] = ..., fence: _Optional[_Union[Fence, _Mapping]] = ..., idempotency_hash: _Optional[int] = ...) -> None: ...

class Request(_message.Message):
    __slots__ = ["accepts_route_notices", "after_version", "allow_forwarding", "allow_replica", "call_id", "client_id", "cluster_id", "epoch", "has_value", "holder", "idempotency_hash", "idempotency_key", "if_absent", "if_version", "is_fenceless_backup", "is_prefix", "is_restore", "is_retry", "is_version_floor_committed", "key", "keys_only", "limit", "list_kind", "operation", "other_route_hashes", "partition", "repeat_count", "route_hash", "scope", "seen_version", "sequence", "skip_renewals", "start_after", "starts_term", "subscription", "ticket", "timeout_ms", "token", "transaction", "ttl_ms", "value", "wait_ms", "with_lease_times"]
    ACCEPTS_ROUTE_NOTICES_FIELD_NUMBER: _ClassVar[int]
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
    IS_FENCELESS_BACKUP_FIELD_NUMBER: _ClassVar[int]
    IS_PREFIX_FIELD_NUMBER: _ClassVar[int]
    IS_RESTORE_FIELD_NUMBER: _ClassVar[int]
    IS_RETRY_FIELD_NUMBER: _ClassVar[int]
    IS_VERSION_FLOOR_COMMITTED_FIELD_NUMBER: _ClassVar[int]
    KEYS_ONLY_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    LIST_KIND_FIELD_NUMBER: _ClassVar[int]
    OPERATION_FIELD_NUMBER: _ClassVar[int]
    OTHER_ROUTE_HASHES_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    REPEAT_COUNT_FIELD_NUMBER: _ClassVar[int]
    ROUTE_HASH_FIELD_NUMBER: _ClassVar[int]
    SCOPE_FIELD_NUMBER: _ClassVar[int]
    SEEN_VERSION_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    SKIP_RENEWALS_FIELD_NUMBER: _ClassVar[int]
    STARTS_TERM_FIELD_NUMBER: _ClassVar[int]
    START_AFTER_FIELD_NUMBER: _ClassVar[int]
    SUBSCRIPTION_FIELD_NUMBER: _ClassVar[int]
    TICKET_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    WAIT_MS_FIELD_NUMBER: _ClassVar[int]
    WITH_LEASE_TIMES_FIELD_NUMBER: _ClassVar[int]
    accepts_route_notices: bool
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
    is_fenceless_backup: bool
    is_prefix: bool
    is_restore: bool
    is_retry: bool
    is_version_floor_committed: bool
    key: bytes
    keys_only: bool
    limit: int
    list_kind: ListKind
    operation: Operation
    other_route_hashes: _containers.RepeatedScalarFieldContainer[int]
    partition: int
    repeat_count: int
    route_hash: int
    scope: int
    seen_version: int
    sequence: int
    skip_renewals: bool
    start_after: bytes
    starts_term: bool
    subscription: Subscription
    ticket: int
    timeout_ms: int
    token: int
    transaction: Transaction
    ttl_ms: int
    value: bytes
    wait_ms: int
    with_lease_times: bool
    def __init__(self, call_id: _Optional[int] = ..., operation: _Optional[_Union[Operation, str]] = ..., cluster_id: _Optional[int] = ..., partition: _Optional[int] = ..., epoch: _Optional[int] = ..., key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., client_id: _Optional[int] = ..., sequence: _Optional[int] = ..., seen_version: _Optional[int] = ..., is_retry: bool = ..., token: _Optional[int] = ..., if_version: _Optional[int] = ..., if_absent: bool = ..., has_value: bool = ..., holder: _Optional[bytes] = ..., ttl_ms: _Optional[int] = ..., ticket: _Optional[int] = ..., wait_ms: _Optional[int] = ..., transaction: _Optional[_Union[Transaction, _Mapping]] = ..., start_after: _Optional[bytes] = ..., limit: _Optional[int] = ..., keys_only: bool = ..., is_prefix: bool = ..., after_version: _Optional[int] = ..., skip_renewals: bool = ..., route_hash: _Optional[int] = ..., allow_forwarding: bool = ..., idempotency_key: _Optional[bytes] = ..., scope: _Optional[int] = ..., repeat_count: _Optional[int] = ..., is_restore: bool = ..., timeout_ms: _Optional[int] = ..., subscription: _Optional[_Union[Subscription, _Mapping]] = ..., list_kind: _Optional[_Union[ListKind, str]] = ..., with_lease_times: bool = ..., accepts_route_notices: bool = ..., allow_replica: bool = ..., other_route_hashes: _Optional[_Iterable[int]] = ..., starts_term: bool = ..., idempotency_hash: _Optional[int] = ..., is_fenceless_backup: bool = ..., is_version_floor_committed: bool = ...) -> None: ...

class Response(_message.Message):
    __slots__ = ["batch_limit", "call_id", "cluster_id", "commit_version", "epoch", "events", "failed_condition", "failed_token_conditions", "greeting", "has_more", "holder", "is_repeated", "is_seen_version_stale", "lease_times", "message", "next_start_after", "predecessor_cluster_ids", "read_replicas", "records", "retry_after_ms", "root_count", "route_changes", "routes", "status", "subscription_update", "ticket", "token", "traffic", "ttl_ms", "value", "version"]
    BATCH_LIMIT_FIELD_NUMBER: _ClassVar[int]
    CALL_ID_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    COMMIT_VERSION_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    FAILED_CONDITION_FIELD_NUMBER: _ClassVar[int]
    FAILED_TOKEN_CONDITIONS_FIELD_NUMBER: _ClassVar[int]
    GREETING_FIELD_NUMBER: _ClassVar[int]
    HAS_MORE_FIELD_NUMBER: _ClassVar[int]
    HOLDER_FIELD_NUMBER: _ClassVar[int]
    IS_REPEATED_FIELD_NUMBER: _ClassVar[int]
    IS_SEEN_VERSION_STALE_FIELD_NUMBER: _ClassVar[int]
    LEASE_TIMES_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    NEXT_START_AFTER_FIELD_NUMBER: _ClassVar[int]
    PREDECESSOR_CLUSTER_IDS_FIELD_NUMBER: _ClassVar[int]
    READ_REPLICAS_FIELD_NUMBER: _ClassVar[int]
    RECORDS_FIELD_NUMBER: _ClassVar[int]
    RETRY_AFTER_MS_FIELD_NUMBER: _ClassVar[int]
    ROOT_COUNT_FIELD_NUMBER: _ClassVar[int]
    ROUTES_FIELD_NUMBER: _ClassVar[int]
    ROUTE_CHANGES_FIELD_NUMBER: _ClassVar[int]
    STATUS_FIELD_NUMBER: _ClassVar[int]
    SUBSCRIPTION_UPDATE_FIELD_NUMBER: _ClassVar[int]
    TICKET_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    TRAFFIC_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    batch_limit: int
    call_id: int
    cluster_id: int
    commit_version: int
    epoch: int
    events: _containers.RepeatedCompositeFieldContainer[Event]
    failed_condition: int
    failed_token_conditions: _containers.RepeatedScalarFieldContainer[int]
    greeting: Greeting
    has_more: bool
    holder: bytes
    is_repeated: bool
    is_seen_version_stale: bool
    lease_times: LeaseTimes
    message: str
    next_start_after: bytes
    predecessor_cluster_ids: _containers.RepeatedScalarFieldContainer[int]
    read_replicas: int
    records: _containers.RepeatedCompositeFieldContainer[Record]
    retry_after_ms: int
    root_count: int
    route_changes: RouteChanges
    routes: _containers.RepeatedCompositeFieldContainer[Route]
    status: Status
    subscription_update: SubscriptionUpdate
    ticket: int
    token: int
    traffic: Traffic
    ttl_ms: int
    value: bytes
    version: int
    def __init__(self, call_id: _Optional[int] = ..., status: _Optional[_Union[Status, str]] = ..., epoch: _Optional[int] = ..., commit_version: _Optional[int] = ..., version: _Optional[int] = ..., value: _Optional[bytes] = ..., token: _Optional[int] = ..., holder: _Optional[bytes] = ..., ttl_ms: _Optional[int] = ..., ticket: _Optional[int] = ..., records: _Optional[_Iterable[_Union[Record, _Mapping]]] = ..., has_more: bool = ..., events: _Optional[_Iterable[_Union[Event, _Mapping]]] = ..., routes: _Optional[_Iterable[_Union[Route, _Mapping]]] = ..., cluster_id: _Optional[int] = ..., root_count: _Optional[int] = ..., message: _Optional[str] = ..., failed_condition: _Optional[int] = ..., is_repeated: bool = ..., greeting: _Optional[_Union[Greeting, _Mapping]] = ..., predecessor_cluster_ids: _Optional[_Iterable[int]] = ..., retry_after_ms: _Optional[int] = ..., subscription_update: _Optional[_Union[SubscriptionUpdate, _Mapping]] = ..., failed_token_conditions: _Optional[_Iterable[int]] = ..., lease_times: _Optional[_Union[LeaseTimes, _Mapping]] = ..., next_start_after: _Optional[bytes] = ..., traffic: _Optional[_Union[Traffic, _Mapping]] = ..., read_replicas: _Optional[int] = ..., route_changes: _Optional[_Union[RouteChanges, _Mapping]] = ..., batch_limit: _Optional[int] = ..., is_seen_version_stale: bool = ...) -> None: ...

class Route(_message.Message):
    __slots__ = ["epoch", "members", "partition"]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    MEMBERS_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    epoch: int
    members: _containers.RepeatedCompositeFieldContainer[Endpoint]
    partition: int
    def __init__(self, partition: _Optional[int] = ..., epoch: _Optional[int] = ..., members: _Optional[_Iterable[_Union[Endpoint, _Mapping]]] = ...) -> None: ...

class RouteChanges(_message.Message):
    __slots__ = ["endpoints", "epochs", "member_indexes", "partitions"]
    ENDPOINTS_FIELD_NUMBER: _ClassVar[int]
    EPOCHS_FIELD_NUMBER: _ClassVar[int]
    MEMBER_INDEXES_FIELD_NUMBER: _ClassVar[int]
    PARTITIONS_FIELD_NUMBER: _ClassVar[int]
    endpoints: _containers.RepeatedCompositeFieldContainer[Endpoint]
    epochs: _containers.RepeatedScalarFieldContainer[int]
    member_indexes: _containers.RepeatedScalarFieldContainer[int]
    partitions: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, partitions: _Optional[_Iterable[int]] = ..., epochs: _Optional[_Iterable[int]] = ..., member_indexes: _Optional[_Iterable[int]] = ..., endpoints: _Optional[_Iterable[_Union[Endpoint, _Mapping]]] = ...) -> None: ...

class SubscribedPrefix(_message.Message):
    __slots__ = ["positions_index", "prefix", "skip_renewals"]
    POSITIONS_INDEX_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    SKIP_RENEWALS_FIELD_NUMBER: _ClassVar[int]
    positions_index: int
    prefix: bytes
    skip_renewals: bool
    def __init__(self, prefix: _Optional[bytes] = ..., skip_renewals: bool = ..., positions_index: _Optional[int] = ...) -> None: ...

class Subscription(_message.Message):
    __slots__ = ["checkpoint_count", "positions", "prefixes"]
    CHECKPOINT_COUNT_FIELD_NUMBER: _ClassVar[int]
    POSITIONS_FIELD_NUMBER: _ClassVar[int]
    PREFIXES_FIELD_NUMBER: _ClassVar[int]
    checkpoint_count: int
    positions: _containers.RepeatedCompositeFieldContainer[Positions]
    prefixes: _containers.RepeatedCompositeFieldContainer[SubscribedPrefix]
    def __init__(self, prefixes: _Optional[_Iterable[_Union[SubscribedPrefix, _Mapping]]] = ..., positions: _Optional[_Iterable[_Union[Positions, _Mapping]]] = ..., checkpoint_count: _Optional[int] = ...) -> None: ...

class SubscriptionUpdate(_message.Message):
    __slots__ = ["dropped_partitions", "feed_id", "notifications", "progress"]
    DROPPED_PARTITIONS_FIELD_NUMBER: _ClassVar[int]
    FEED_ID_FIELD_NUMBER: _ClassVar[int]
    NOTIFICATIONS_FIELD_NUMBER: _ClassVar[int]
    PROGRESS_FIELD_NUMBER: _ClassVar[int]
    dropped_partitions: _containers.RepeatedScalarFieldContainer[int]
    feed_id: int
    notifications: _containers.RepeatedCompositeFieldContainer[Notification]
    progress: Positions
    def __init__(self, notifications: _Optional[_Iterable[_Union[Notification, _Mapping]]] = ..., progress: _Optional[_Union[Positions, _Mapping]] = ..., dropped_partitions: _Optional[_Iterable[int]] = ..., feed_id: _Optional[int] = ...) -> None: ...

class Traffic(_message.Message):
    __slots__ = ["names", "samples", "window_ms"]
    NAMES_FIELD_NUMBER: _ClassVar[int]
    SAMPLES_FIELD_NUMBER: _ClassVar[int]
    WINDOW_MS_FIELD_NUMBER: _ClassVar[int]
    names: _containers.RepeatedScalarFieldContainer[bytes]
    samples: _containers.RepeatedCompositeFieldContainer[TrafficSample]
    window_ms: int
    def __init__(self, samples: _Optional[_Iterable[_Union[TrafficSample, _Mapping]]] = ..., window_ms: _Optional[int] = ..., names: _Optional[_Iterable[bytes]] = ...) -> None: ...

class TrafficSample(_message.Message):
    __slots__ = ["holder", "host", "is_write", "key", "scope", "weight"]
    HOLDER_FIELD_NUMBER: _ClassVar[int]
    HOST_FIELD_NUMBER: _ClassVar[int]
    IS_WRITE_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    SCOPE_FIELD_NUMBER: _ClassVar[int]
    WEIGHT_FIELD_NUMBER: _ClassVar[int]
    holder: bytes
    host: str
    is_write: bool
    key: bytes
    scope: int
    weight: int
    def __init__(self, weight: _Optional[int] = ..., is_write: bool = ..., key: _Optional[bytes] = ..., holder: _Optional[bytes] = ..., scope: _Optional[int] = ..., host: _Optional[str] = ...) -> None: ...

class Transaction(_message.Message):
    __slots__ = ["conditions", "operations"]
    CONDITIONS_FIELD_NUMBER: _ClassVar[int]
    OPERATIONS_FIELD_NUMBER: _ClassVar[int]
    conditions: _containers.RepeatedCompositeFieldContainer[Condition]
    operations: _containers.RepeatedCompositeFieldContainer[TransactionOperation]
    def __init__(self, conditions: _Optional[_Iterable[_Union[Condition, _Mapping]]] = ..., operations: _Optional[_Iterable[_Union[TransactionOperation, _Mapping]]] = ...) -> None: ...

class TransactionOperation(_message.Message):
    __slots__ = ["key", "operation", "token", "value"]
    KEY_FIELD_NUMBER: _ClassVar[int]
    OPERATION_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    operation: Operation
    token: int
    value: bytes
    def __init__(self, operation: _Optional[_Union[Operation, str]] = ..., key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., token: _Optional[int] = ...) -> None: ...

class Operation(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []

class Status(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []

class ListKind(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []

class EventType(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []
