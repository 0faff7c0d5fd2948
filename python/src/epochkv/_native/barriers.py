"""The index of the unresolved writes by key. Neither a wait nor an end depends on the number of a key's writes."""

import asyncio
import itertools
from collections import OrderedDict
from collections.abc import Iterable
from dataclasses import dataclass, field

from ..api.request_pb2 import Request

# A key, or a key and the token of a lease that a write can end.
Scope = bytes | tuple[bytes, int]


@dataclass(eq=False)
class Barrier:
    """That of a write with an idempotency key has no task at first, because its caller may still repeat it."""

    scopes: list[Scope]
    resolution: Request | None = None
    task: asyncio.Task[None] | None = None
    timer: asyncio.TimerHandle | None = None


@dataclass
class _Queue:
    """The barriers of one scope. Those with a task, and the waiters, have ascending sequence numbers."""

    idle: set[Barrier] = field(default_factory=set)
    running: OrderedDict[Barrier, int] = field(default_factory=OrderedDict)
    waiters: OrderedDict[asyncio.Future[bool], int] = field(default_factory=OrderedDict)


class Barriers:
    def __init__(self) -> None:
        self.queues: dict[Scope, _Queue] = {}
        self._sequences = itertools.count()

    def add_barrier(self, barrier: Barrier) -> None:
        for scope in barrier.scopes:
            self.queues.setdefault(scope, _Queue()).idle.add(barrier)

    def mark_running(self, barrier: Barrier) -> None:
        for scope in barrier.scopes:
            queue = self.queues[scope]
            queue.idle.remove(barrier)
            queue.running[barrier] = next(self._sequences)

    def remove_barrier(self, barrier: Barrier, is_resolved: bool = True) -> None:
        """Wakes the waiters that have no other barrier before them. Without is_resolved, all waiters behind it fail."""
        for scope in barrier.scopes:
            queue = self.queues[scope]
            queue.idle.discard(barrier)
            sequence, waiters = queue.running.pop(barrier, None), queue.waiters
            while waiters and not is_resolved and sequence is not None and next(reversed(waiters.values())) > sequence:
                waiters.popitem()[0].set_result(False)
            first_sequence = next(iter(queue.running.values()), None)
            while waiters and (first_sequence is None or next(iter(waiters.values())) < first_sequence):
                waiters.popitem(last=False)[0].set_result(True)
            if not queue.idle and not queue.running:
                del self.queues[scope]

    def list_idle(self, scopes: Iterable[Scope]) -> set[Barrier]:
        return {barrier for scope in scopes if scope in self.queues for barrier in self.queues[scope].idle}

    def list_tasks(self) -> set[asyncio.Task[None]]:
        return {barrier.task for queue in self.queues.values() for barrier in queue.running if barrier.task}

    async def wait_for_scopes(self, scopes: Iterable[Scope], timeout: float | None) -> bool:
        """Reports whether the barriers that have a task now are resolved within timeout. It ignores later ones."""
        waiters: dict[asyncio.Future[bool], _Queue] = {}
        for scope in scopes:
            if (queue := self.queues.get(scope)) and queue.running:
                waiter = asyncio.get_running_loop().create_future()
                waiters[waiter], queue.waiters[waiter] = queue, next(self._sequences)
        try:
            if waiters:
                await asyncio.wait(waiters, timeout=timeout)
            return all(waiter.done() and waiter.result() for waiter in waiters)
        finally:
            for waiter, queue in waiters.items():
                queue.waiters.pop(waiter, None)
