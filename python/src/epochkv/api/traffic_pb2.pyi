from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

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
