from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Optional as _Optional

DESCRIPTOR: _descriptor.FileDescriptor

class Ticket(_message.Message):
    __slots__ = ["lifetime_ms", "sealed", "secret"]
    LIFETIME_MS_FIELD_NUMBER: _ClassVar[int]
    SEALED_FIELD_NUMBER: _ClassVar[int]
    SECRET_FIELD_NUMBER: _ClassVar[int]
    lifetime_ms: int
    sealed: bytes
    secret: bytes
    def __init__(self, sealed: _Optional[bytes] = ..., secret: _Optional[bytes] = ..., lifetime_ms: _Optional[int] = ...) -> None: ...
