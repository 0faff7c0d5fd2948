"""Delays a fork while another thread is in OpenSSL, whose locks the child would inherit in their held state."""

import contextlib
import os
import threading
import time
from collections.abc import Iterator

# A guarded thread can wait for the forking one, through a finalizer or a signal handler.
_MAX_FORK_DELAY_SECONDS = 5.0

# A fork holds the mutex. Guarded threads only pass it, so they do not wait for each other.
_mutex = threading.RLock()
_guarded_threads: set[int] = set()


@contextlib.contextmanager
def delay_forks() -> Iterator[None]:
    thread = threading.get_ident()
    if thread in _guarded_threads:
        yield
        return
    try:
        with _mutex:
            _guarded_threads.add(thread)
        yield
    finally:
        _guarded_threads.discard(thread)


def _wait_for_guarded_threads() -> None:
    _mutex.acquire()
    deadline = time.monotonic() + _MAX_FORK_DELAY_SECONDS
    while _guarded_threads - {threading.get_ident()} and time.monotonic() < deadline:
        time.sleep(0.0002)


def _reset_guard() -> None:
    global _mutex
    _mutex = threading.RLock()
    _guarded_threads.clear()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(
        before=_wait_for_guarded_threads, after_in_parent=lambda: _mutex.release(), after_in_child=_reset_guard
    )
