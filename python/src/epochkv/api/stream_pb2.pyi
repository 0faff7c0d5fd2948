from epochkv.api import protocol_pb2 as _protocol_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class EventBatch(_message.Message):
    __slots__ = ["after_version", "events", "partition", "watch_ids"]
    AFTER_VERSION_FIELD_NUMBER: _ClassVar[int]
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    WATCH_IDS_FIELD_NUMBER: _ClassVar[int]
    after_version: int
    events: _containers.RepeatedCompositeFieldContainer[_protocol_pb2.Event]
    partition: int
    watch_ids: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, partition: _Optional[int] = ..., watch_ids: _Optional[_Iterable[int]] = ..., events: _Optional[_Iterable[_Union[_protocol_pb2.Event, _Mapping]]] = ..., after_version: _Optional[int] = ...) -> None: ...

class Positions(_message.Message):
    __slots__ = ["partitions", "versions"]
    PARTITIONS_FIELD_NUMBER: _ClassVar[int]
    VERSIONS_FIELD_NUMBER: _ClassVar[int]
    partitions: _containers.RepeatedScalarFieldContainer[int]
    versions: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, partitions: _Optional[_Iterable[int]] = ..., versions: _Optional[_Iterable[int]] = ...) -> None: ...

class StreamChange(_message.Message):
    __slots__ = ["acknowledged_bytes", "addition_number", "is_closed", "positions", "removed_ids", "stream_id", "watches"]
    ACKNOWLEDGED_BYTES_FIELD_NUMBER: _ClassVar[int]
    ADDITION_NUMBER_FIELD_NUMBER: _ClassVar[int]
    IS_CLOSED_FIELD_NUMBER: _ClassVar[int]
    POSITIONS_FIELD_NUMBER: _ClassVar[int]
    REMOVED_IDS_FIELD_NUMBER: _ClassVar[int]
    STREAM_ID_FIELD_NUMBER: _ClassVar[int]
    WATCHES_FIELD_NUMBER: _ClassVar[int]
    acknowledged_bytes: int
    addition_number: int
    is_closed: bool
    positions: _containers.RepeatedCompositeFieldContainer[Positions]
    removed_ids: _containers.RepeatedScalarFieldContainer[int]
    stream_id: int
    watches: _containers.RepeatedCompositeFieldContainer[StreamWatch]
    def __init__(self, stream_id: _Optional[int] = ..., addition_number: _Optional[int] = ..., watches: _Optional[_Iterable[_Union[StreamWatch, _Mapping]]] = ..., positions: _Optional[_Iterable[_Union[Positions, _Mapping]]] = ..., removed_ids: _Optional[_Iterable[int]] = ..., acknowledged_bytes: _Optional[int] = ..., is_closed: bool = ...) -> None: ...

class StreamUpdate(_message.Message):
    __slots__ = ["addition_number", "batches", "dropped_partitions", "needs_acknowledgment", "progress", "sent_bytes", "sequence", "stream_id"]
    ADDITION_NUMBER_FIELD_NUMBER: _ClassVar[int]
    BATCHES_FIELD_NUMBER: _ClassVar[int]
    DROPPED_PARTITIONS_FIELD_NUMBER: _ClassVar[int]
    NEEDS_ACKNOWLEDGMENT_FIELD_NUMBER: _ClassVar[int]
    PROGRESS_FIELD_NUMBER: _ClassVar[int]
    SENT_BYTES_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    STREAM_ID_FIELD_NUMBER: _ClassVar[int]
    addition_number: int
    batches: _containers.RepeatedCompositeFieldContainer[EventBatch]
    dropped_partitions: _containers.RepeatedScalarFieldContainer[int]
    needs_acknowledgment: bool
    progress: Positions
    sent_bytes: int
    sequence: int
    stream_id: int
    def __init__(self, stream_id: _Optional[int] = ..., sequence: _Optional[int] = ..., addition_number: _Optional[int] = ..., batches: _Optional[_Iterable[_Union[EventBatch, _Mapping]]] = ..., progress: _Optional[_Union[Positions, _Mapping]] = ..., dropped_partitions: _Optional[_Iterable[int]] = ..., sent_bytes: _Optional[int] = ..., needs_acknowledgment: bool = ...) -> None: ...

class StreamWatch(_message.Message):
    __slots__ = ["id", "is_prefix", "key", "positions_index", "skip_renewals"]
    ID_FIELD_NUMBER: _ClassVar[int]
    IS_PREFIX_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    POSITIONS_INDEX_FIELD_NUMBER: _ClassVar[int]
    SKIP_RENEWALS_FIELD_NUMBER: _ClassVar[int]
    id: int
    is_prefix: bool
    key: bytes
    positions_index: int
    skip_renewals: bool
    def __init__(self, id: _Optional[int] = ..., key: _Optional[bytes] = ..., is_prefix: bool = ..., skip_renewals: bool = ..., positions_index: _Optional[int] = ...) -> None: ...
