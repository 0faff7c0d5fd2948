"""The unordered writes whose outcome is unknown. Each could overwrite a later write until it is resolved."""

import re
import threading

from ._entry import encode_key
from .api.service_pb2 import ResolveWriteRequest

_MAX_WRITE_COUNT = 1000


def _get_routing_key(key: bytes) -> bytes:
    tag = re.match(rb"[^{]*\{([^}]+)\}", key)
    return tag[1] if tag else key


class UnorderedWrites:
    def __init__(self) -> None:
        self._mutex = threading.Lock()
        self._resolutions: dict[str, ResolveWriteRequest] = {}

    def has_room(self) -> bool:
        return len(self._resolutions) < _MAX_WRITE_COUNT

    def add_write(self, key: str, idempotency_key: str, permit: str) -> None:
        resolution = ResolveWriteRequest(key_bytes=encode_key(key), idempotency_key=idempotency_key, permit=permit)
        with self._mutex:
            self._resolutions[idempotency_key] = resolution

    def remove_write(self, idempotency_key: str) -> None:
        with self._mutex:
            self._resolutions.pop(idempotency_key, None)

    def list_resolutions(self, key: str | None) -> list[ResolveWriteRequest]:
        """Returns the calls that must precede a write of any key with the tag of key, or of any key for None."""
        with self._mutex:
            resolutions = list(self._resolutions.values())
        return [
            resolution
            for resolution in resolutions
            if key is None or _get_routing_key(resolution.key_bytes) == _get_routing_key(encode_key(key))
        ]
