"""The checks and encodings of arguments that several calls share."""

import os
import socket
from typing import Protocol

from ._entry import encode_key
from ._errors import InvalidError
from .api.protocol_pb2 import TransactionOperation
from .api.request_pb2 import Request

DEFAULT_TTL_SECONDS = 20.0
# Every retry should arrive within the 10 minutes for which a server remembers an idempotency key.
_MAX_TIMEOUT_SECONDS = 300
_MIN_TTL_SECONDS = 0.1
_MAX_TTL_SECONDS = 7 * 24 * 3600


class SessionHandle(Protocol):
    """A Session of either interface."""

    key: str
    token: int
    _session_proof: int

    def check_held(self) -> None: ...

    def close(self) -> object: ...


def attach_session(message: Request | TransactionOperation, session: SessionHandle) -> None:
    """The owner of the key does not check that the session lasts, so the caller must check its handle."""
    if not hasattr(session, "close"):
        raise InvalidError(f"session is {session!r}: expected the result of open_session")
    message.session_key, message.session_token = encode_key(session.key), session.token
    message.session_proof = session._session_proof


def check_timeout(timeout: float) -> float:
    if not 0 < timeout <= _MAX_TIMEOUT_SECONDS:
        raise InvalidError(f"timeout is {timeout}: expected above 0 and at most {_MAX_TIMEOUT_SECONDS} seconds")
    return timeout


def encode_holder(holder: str | None) -> bytes:
    return encode_key(f"{socket.gethostname()}-{os.getpid()}" if holder is None else holder)


def encode_ttl(ttl: float) -> int:
    if not _MIN_TTL_SECONDS <= ttl <= _MAX_TTL_SECONDS:
        raise InvalidError(f"ttl is {ttl}: expected {_MIN_TTL_SECONDS} to {_MAX_TTL_SECONDS} seconds")
    return round(ttl * 1000)
