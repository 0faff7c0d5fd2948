"""The threads behind the blocking interface. They are daemons, and work after the main thread has returned."""

import asyncio
import atexit
import functools
import logging
import os
import queue
import sys
import threading
import weakref
from collections.abc import Awaitable, Callable
from typing import Any, Generic, TypeVar

from .._errors import ClosedError, InvalidError

Result = TypeVar("Result")

logger = logging.getLogger("epochkv")


def _check_threads_run() -> None:
    if sys.is_finalizing():
        raise ClosedError("the interpreter is shutting down, and has stopped the client's threads")


class _Job(Generic[Result]):
    """One blocking call. Its methods run on the loop, which also frees its task."""

    result: Result
    error: BaseException | None = None
    _task: asyncio.Task[None] | None = None

    def __init__(self, start: Callable[[], Awaitable[Result]], discard: Callable[[Result], object] | None) -> None:
        self._start = start
        self._discard = discard
        self.done = threading.Lock()
        self.done.acquire()

    def start_task(self) -> None:
        self._task = asyncio.create_task(self._store_result())

    def cancel_task(self) -> None:
        if self._task:
            self._task.add_done_callback(lambda _: self._discard_result())
            self._task.cancel()
        else:
            self._discard_result()

    async def _store_result(self) -> None:
        try:
            self.result = await self._start()
        except BaseException as error:
            self.error = error
        self._task = None
        self.done.release()

    def _discard_result(self) -> None:
        if self._discard and hasattr(self, "result"):
            self._discard(self.result)


class LoopThread:
    """The event loop of all blocking clients of one process."""

    def __init__(self) -> None:
        _check_threads_run()
        self.is_inherited = False
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, name="epochkv-loop", daemon=True)
        self._thread.start()

    def call_soon(self, function: Callable[[], object]) -> None:
        if not self.is_inherited:
            self._loop.call_soon_threadsafe(function)

    def run_cleanup(self, start: Callable[[], Awaitable[None]]) -> None:
        """Like run, but only schedules start if the garbage collector runs a finalizer on the loop's own thread.

        It does nothing once the interpreter has stopped that thread. The process's leases then expire.
        """
        if threading.get_ident() == self._thread.ident:
            self.call_soon(_Job(start, None).start_task)
        elif not sys.is_finalizing():
            self.run(start)

    def run(self, start: Callable[[], Awaitable[Result]], discard: Callable[[Result], object] | None = None) -> Result:
        """Awaits the result of start on the loop.

        An exception in the calling thread, as from a signal handler, cancels that, or passes the result to discard.
        The thread waits for a lock that no other call uses, so the exception leaves nothing locked.
        """
        _check_threads_run()
        if self.is_inherited:
            raise ClosedError("the object belongs to the process that has forked this one")
        if threading.get_ident() == self._thread.ident:
            raise InvalidError("a finalizer on the package's own thread can only close and release")
        job = _Job(start, discard)
        try:
            self._loop.call_soon_threadsafe(job.start_task)
            job.done.acquire()
            if job.error is None:
                return job.result
        except BaseException:
            self._loop.call_soon_threadsafe(job.cancel_task)
            raise
        raise job.error


class CallbackThread:
    """Runs the loss callbacks of one client in order, so that none delays a renewal."""

    def __init__(self) -> None:
        self._callbacks: queue.SimpleQueue[Callable[[], object]] = queue.SimpleQueue()
        self._mutex = threading.Lock()
        self._thread: threading.Thread | None = None
        self._is_closed = False

    def wrap_callback(self, callback: Callable[[], object]) -> Callable[[], None]:
        """Starts the thread now, or raises RuntimeError. The result only queues callback."""
        _check_threads_run()
        with self._mutex:
            if self._thread is None:
                thread = threading.Thread(target=self._run_callbacks, name="epochkv-callbacks", daemon=True)
                thread.start()
                self._thread = thread
                _callback_threads.add(self)
        return functools.partial(self._callbacks.put, callback)

    def close(self) -> None:
        """Lets the thread exit once it has been idle for a second."""
        self._is_closed = True
        if self._thread:
            self._callbacks.put(lambda: None)

    def wait_until_idle(self) -> None:
        if thread := self._thread:
            is_idle = threading.Event()
            self._callbacks.put(is_idle.set)
            while thread.is_alive() and not is_idle.wait(0.1):
                pass

    def _run_callbacks(self) -> None:
        while True:
            try:
                callback = self._callbacks.get(timeout=1 if self._is_closed else None)
            except queue.Empty:
                self._thread = None
                return
            try:
                callback()
            except BaseException:  # A callback's SystemExit must not end the thread of the others.
                logger.exception("the loss callback %r failed", callback)


_callback_threads: weakref.WeakSet[CallbackThread] = weakref.WeakSet()
_loop_threads: list[LoopThread] = []
_loop_mutex = threading.RLock()
# A child must not finalize its parent's objects, because they share sockets and a selector.
inherited_objects: list[Any] = []


def get_loop_thread() -> LoopThread:
    with _loop_mutex:
        if not _loop_threads:
            _loop_threads.append(LoopThread())
        return _loop_threads[0]


@atexit.register
def _finish_callbacks() -> None:
    for loop_thread in _loop_threads:
        loop_thread.run(lambda: asyncio.sleep(0))  # The loop may be about to queue a callback.
    for thread in list(_callback_threads):
        thread.wait_until_idle()


def _forget_threads() -> None:
    global _loop_mutex
    _loop_mutex = threading.RLock()
    for loop_thread in _loop_threads:
        loop_thread.is_inherited = True
    inherited_objects.extend(_loop_threads)
    _loop_threads.clear()
    _callback_threads.clear()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_forget_threads)
