from epochkv.api import ticket_pb2 as _ticket_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Greeting(_message.Message):
    __slots__ = ["address", "cluster_id", "member_name", "protocol_version", "recent_versions", "shares_connections", "ticket"]
    ADDRESS_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    MEMBER_NAME_FIELD_NUMBER: _ClassVar[int]
    PROTOCOL_VERSION_FIELD_NUMBER: _ClassVar[int]
    RECENT_VERSIONS_FIELD_NUMBER: _ClassVar[int]
    SHARES_CONNECTIONS_FIELD_NUMBER: _ClassVar[int]
    TICKET_FIELD_NUMBER: _ClassVar[int]
    address: str
    cluster_id: int
    member_name: str
    protocol_version: int
    recent_versions: _containers.RepeatedCompositeFieldContainer[RecentVersion]
    shares_connections: bool
    ticket: _ticket_pb2.Ticket
    def __init__(self, protocol_version: _Optional[int] = ..., member_name: _Optional[str] = ..., cluster_id: _Optional[int] = ..., address: _Optional[str] = ..., shares_connections: bool = ..., ticket: _Optional[_Union[_ticket_pb2.Ticket, _Mapping]] = ..., recent_versions: _Optional[_Iterable[_Union[RecentVersion, _Mapping]]] = ...) -> None: ...

class Hello(_message.Message):
    __slots__ = ["expected_address", "expected_cluster_id", "expected_member_name", "is_gateway", "max_protocol_version", "member_name", "protocol_version", "return_address", "wants_ticket"]
    EXPECTED_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_MEMBER_NAME_FIELD_NUMBER: _ClassVar[int]
    IS_GATEWAY_FIELD_NUMBER: _ClassVar[int]
    MAX_PROTOCOL_VERSION_FIELD_NUMBER: _ClassVar[int]
    MEMBER_NAME_FIELD_NUMBER: _ClassVar[int]
    PROTOCOL_VERSION_FIELD_NUMBER: _ClassVar[int]
    RETURN_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    WANTS_TICKET_FIELD_NUMBER: _ClassVar[int]
    expected_address: str
    expected_cluster_id: int
    expected_member_name: str
    is_gateway: bool
    max_protocol_version: int
    member_name: str
    protocol_version: int
    return_address: str
    wants_ticket: bool
    def __init__(self, protocol_version: _Optional[int] = ..., member_name: _Optional[str] = ..., max_protocol_version: _Optional[int] = ..., expected_member_name: _Optional[str] = ..., expected_cluster_id: _Optional[int] = ..., expected_address: _Optional[str] = ..., return_address: _Optional[str] = ..., is_gateway: bool = ..., wants_ticket: bool = ...) -> None: ...

class RecentVersion(_message.Message):
    __slots__ = ["commit_version", "epoch", "partition"]
    COMMIT_VERSION_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    commit_version: int
    epoch: int
    partition: int
    def __init__(self, partition: _Optional[int] = ..., epoch: _Optional[int] = ..., commit_version: _Optional[int] = ...) -> None: ...
