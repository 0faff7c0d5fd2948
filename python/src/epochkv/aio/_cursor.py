"""Positions in the history of a key or a prefix, in the encoding that all clients share."""

import base64
import re
from dataclasses import dataclass

from xxhash import xxh3_64_intdigest

from .._errors import HistoryLostError, InvalidError
from .._native.engine import Engine
from .._native.routes import RouteTable, find_tag, hash_key
from ..api import protocol_pb2 as protocol
from ..api.request_pb2 import Request

_FORMAT = 1
_MAX_DEPTH = 32
_HASH_COUNT = 1 << 64


@dataclass(frozen=True)
class Scope:
    """A key or a prefix in one cluster. Partition 0 stands for that of a scope with one routing key."""

    key: bytes
    is_prefix: bool
    cluster_id: int
    table: RouteTable

    @property
    def is_single(self) -> bool:
        return not self.is_prefix or bool(find_tag(self.key))

    def list_roots(self) -> list[int]:
        return [0] if self.is_single else [*range(self.table.root_count, 2 * self.table.root_count)]

    def build_request(self, operation: protocol.Operation, partition: int) -> Request:
        route_hash = self.table.get_hash_range(partition).start if partition else hash_key(self.key)
        return Request(operation=operation, cluster_id=self.cluster_id, key=self.key, route_hash=route_hash)

    def encode_cursor(self, positions: dict[int, int]) -> str:
        """positions has, for each partition, the version up to which its events have been delivered."""
        numbers = [_FORMAT, self.cluster_id, self._get_checksum()]
        for partition in sorted(
            positions, key=lambda partition: partition and self.table.get_hash_range(partition).start
        ):
            numbers += partition, positions[partition]
        data = bytearray()
        for number in numbers:
            while number >= 0x80:
                data.append(number & 0x7F | 0x80)
                number >>= 7
            data.append(number)
        return base64.urlsafe_b64encode(data + _get_suffix(bytes(data))).decode().rstrip("=")

    def decode_cursor(self, cursor: str) -> dict[int, int]:
        invalid = InvalidError(f"cursor {cursor[:100]!r} is not from a list or a watch of this key")
        try:
            data = base64.urlsafe_b64decode(cursor + "==")
        except ValueError:
            raise invalid from None
        varints = re.findall(rb"[\x80-\xff]*[\x00-\x7f]", data[:-4])
        numbers = [sum((byte & 0x7F) << 7 * index for index, byte in enumerate(varint[:10])) for varint in varints]
        if data[-4:] != _get_suffix(data[:-4]) or len(numbers) < 5 or len(numbers) % 2 == 0:
            raise invalid
        if numbers[0] != _FORMAT or numbers[2] != self._get_checksum() or max(numbers) >= _HASH_COUNT:
            raise invalid
        if numbers[1] != self.cluster_id:
            raise HistoryLostError(f"the cursor is from cluster {numbers[1]:016x}, expected {self.cluster_id:016x}")
        if not self._is_covered(numbers[3::2]):
            raise invalid
        return dict(zip(numbers[3::2], numbers[4::2], strict=True))

    def _is_covered(self, partitions: list[int]) -> bool:
        if self.is_single:
            return partitions == [0]
        next_hash, root_count = 0, self.table.root_count
        for partition in partitions:
            if not root_count <= partition < 2 * root_count << _MAX_DEPTH:
                return False
            if (hashes := self.table.get_hash_range(partition)).start != next_hash:
                return False
            next_hash = hashes.stop
        return next_hash == _HASH_COUNT

    def _get_checksum(self) -> int:
        return xxh3_64_intdigest(self.key) ^ (_HASH_COUNT - 1 if self.is_prefix else 0)


def _get_suffix(data: bytes) -> bytes:
    return xxh3_64_intdigest(data).to_bytes(8)[4:]


async def find_scope(engine: Engine, key: bytes, is_prefix: bool, timeout: float) -> Scope:
    if engine.router.table.root_count == 0:
        await engine.execute(Request(operation=protocol.OPERATION_ROUTES, key=key), timeout)
    return Scope(key, is_prefix, engine.router.cluster_id, engine.router.table)
