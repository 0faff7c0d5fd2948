"""The silence of all nodes, and the order in which a client returns to its owners afterwards."""

import math
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from .call import Call
    from .node import Node

_ISOLATION_SECONDS = 1.0
# Each connection that sends during an outage backs off beyond its end. So only one is tried in this long.
_TRIAL_SECONDS = 1.5
# The next owner gets its turn once a call has had an outcome, or after its share of a renewal period.
_RETURN_SECONDS, _MAX_TURN_SECONDS = 5.0, 1.0
# A call waits for its owner's turn for at most this share of its remaining time, which counts up to the default TTL.
_MAX_WAIT_SHARE, _MAX_REMAINING_SECONDS = 0.25, 20.0
# A read that has waited this long for the end of an isolation is stale.
_STALE_SECONDS = 0.5


class Isolation:
    """Afterwards a whole fleet has calls for each of its owners, and TCP is still backing off on their connections.

    So the owners take turns, and one that stays silent gets no relay and no dial before that. Times are monotonic.
    """

    def __init__(self) -> None:
        # The first failure of a node since the last response of any node.
        self.silence_time = math.inf
        self.end_time = -math.inf
        self.waiting_nodes: set[Node] = set()
        self._next_turn_time = self._trial_time = -math.inf
        self._trial_node: Node | None = None
        self._turn_count = 0

    def record_failure(self, now: float) -> None:
        self.silence_time = min(self.silence_time, now)

    def is_active(self, now: float) -> bool:
        return now - self.silence_time >= _ISOLATION_SECONDS

    def admit_trial(self, node: "Node", now: float) -> bool:
        """Reports whether the client may send to node, or dial it."""
        if not self.is_active(now):
            return True
        if now - self._trial_time >= _TRIAL_SECONDS:
            self._trial_node, self._trial_time = node, now
        return node is self._trial_node

    def start_turns(self, nodes: list["Node"], now: float) -> None:
        self.end_time, self.waiting_nodes, self._next_turn_time = now, set(nodes), now
        self._turn_count = 0

    def is_stale(self, read: "Call", now: float) -> bool:
        """Reports whether read yields to all other calls, which it does for half of the time that it had left."""
        max_wait = min(read.deadline - self.end_time, _MAX_REMAINING_SECONDS) / 2
        return read.start_time < self.end_time - _STALE_SECONDS and now < self.end_time + max_wait

    def record_outcome(self) -> None:
        self._next_turn_time = -math.inf

    def advance_turns(self, deadlines: dict["Node", float], now: float) -> None:
        """Takes the earliest deadline among the calls of each owner."""
        self.waiting_nodes &= deadlines.keys()
        for node in sorted(self.waiting_nodes, key=deadlines.__getitem__):
            max_wait = min(deadlines[node] - self.end_time, _MAX_REMAINING_SECONDS) * _MAX_WAIT_SHARE
            if now < self._next_turn_time and now < self.end_time + max_wait:
                break
            self.waiting_nodes.remove(node)
            self._turn_count += 1
            owner_count = self._turn_count + len(self.waiting_nodes)
            self._next_turn_time = now + min(_RETURN_SECONDS / owner_count, _MAX_TURN_SECONDS)
