"""The mapping from keys to partitions, and the cache of their routes."""

import math
from typing import TYPE_CHECKING

from xxhash import xxh3_64_intdigest

if TYPE_CHECKING:
    from .call import Call
    from .node import Node

_OPENING_BRACE = ord("{")
# A split is forgotten if its children have had no outcome for this long, and the nodes still name the parent.
_LOST_SPLIT_SECONDS = 3.0


def find_tag(key: bytes) -> bytes:
    """Returns the bytes between the first "{" and the next "}", which are empty if key has no tag."""
    tag, closing, _ = key.partition(b"{")[2].partition(b"}")
    return tag if closing else b""


def hash_key(key: bytes) -> int:
    return xxh3_64_intdigest((find_tag(key) or key) if _OPENING_BRACE in key else key)


def is_within(partition: int, ancestor: int) -> bool:
    """Reports whether partition is ancestor or one of its descendants."""
    return partition >> max(partition.bit_length() - ancestor.bit_length(), 0) == ancestor


class Route:
    """One epoch of a partition. members[0] is the owner, and owner_name the name that its greeting must have."""

    def __init__(self, partition: int, epoch: int, members: list["Node"], owner_name: str) -> None:
        self.partition = partition
        self.epoch = epoch
        self.members = members
        self.owner = members[0]
        self.owner_name = owner_name
        self.is_current = True
        self.replace_time = math.inf
        self.seen_version = 0
        # The time of the last outcome, and that from which the age of seen_version counts.
        self.seen_time = self.version_time = -math.inf
        # The calls that wait for a PROBE, or None if none is in progress.
        self.probe_waiters: dict[Call, None] | None = None
        # The time since which calls have waited for a newer route. It is infinite after an outcome.
        self.stall_time = math.inf
        self.relay: Node | None = None
        self.relay_failure_times: dict[Node, float] = {}
        self.relay_search_time = -math.inf
        # These belong to Budget: the retries that need no token, and the last one's position among all retries.
        self.retry_credit_count = self.retry_number = 0

    def record_relay_failure(self, relay: "Node", now: float) -> None:
        self.relay_failure_times[relay.primary] = now
        if self.relay is relay.primary:
            self.relay = None


class RouteTable:
    """Holds the routes of disjoint partitions. root_count is 0 until a node has stated it."""

    def __init__(self) -> None:
        self.root_count = 0
        self.routes: dict[int, Route] = {}
        self._split_partitions: set[int] = set()
        self._max_depth = 0

    def find_route(self, key_hash: int) -> Route | None:
        count = self.root_count << self._max_depth
        partition = count + (key_hash * count >> 64)
        while (route := self.routes.get(partition)) is None and partition > self.root_count:
            partition >>= 1
        return route

    def get_hash_range(self, partition: int) -> range:
        count = self.root_count << (partition // self.root_count).bit_length() - 1
        return range(-((count - partition << 64) // count), -((count - partition - 1 << 64) // count))

    def store_route(self, route: Route, now: float) -> bool:
        """Replaces the routes that overlap route, and returns False if they are newer."""
        partition = route.partition
        ancestors = [partition >> depth for depth in range(1, (partition // self.root_count).bit_length())]
        if partition in self._split_partitions:
            replaced = [other for other in self.routes.values() if is_within(other.partition, partition)]
            for other in replaced:
                other.stall_time = min(other.stall_time, now)
            if any(now - other.stall_time < _LOST_SPLIT_SECONDS for other in replaced):
                return False
            self._split_partitions = {other for other in self._split_partitions if not is_within(other, partition)}
        else:
            replaced = [self.routes[other] for other in (partition, *ancestors) if other in self.routes]
            for known in replaced:
                # A node can get a new address within an epoch.
                has_moved = route.epoch == known.epoch and route.owner is not known.owner and known.stall_time <= now
                if known.partition == partition and route.epoch <= known.epoch and not has_moved:
                    return False
                route.seen_version, route.seen_time = known.seen_version, known.seen_time
                route.version_time = known.version_time
        for known in replaced:
            known.is_current, known.replace_time = False, now
            del self.routes[known.partition]
        self.routes[partition] = route
        self._split_partitions.update(ancestors)
        self._max_depth = max(self._max_depth, len(ancestors))
        return True
