from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from typing import ClassVar as _ClassVar

DESCRIPTOR: _descriptor.FileDescriptor
REQUEST_CLASS_BACKGROUND: RequestClass
REQUEST_CLASS_CALL: RequestClass
REQUEST_CLASS_RENEWAL: RequestClass

class RequestClass(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []
