"""The check that gRPC's process-wide state belongs to this process."""

import gc
import os
import threading
import time

from ._errors import ClosedError

# It exceeds the 3 s for which grpcio 1.51 continues a connection attempt of a closed channel.
_SHUTDOWN_TIMEOUT_SECONDS = 5.0
_SHUTDOWN_POLL_SECONDS = 0.02
# Replaces the claims of closed clients until gRPC has shut down.
_SHUTDOWN_CLAIM = object()

_claims: set[object] = set()
_owner_process_id: int | None = None
# The threads that preceded the first of _claims.
_earlier_thread_ids: set[int] = set()


def is_forked() -> bool:
    """Reports whether this process descends by fork from one in which gRPC still ran for a client."""
    return bool(_claims) and _owner_process_id != os.getpid()


def check_process() -> None:
    """Must precede each use of gRPC. A child inherits gRPC's state without its threads, and its calls would hang."""
    if is_forked():
        raise ClosedError(
            f"process {_owner_process_id} had an epochkv client when it forked this one, so gRPC would hang: "
            'close it first, or use the start method "spawn" or "forkserver" of multiprocessing'
        )


def claim_process() -> object:
    """Must precede a client's first channel. The client passes the result to release_process when it closes."""
    global _owner_process_id, _earlier_thread_ids
    check_process()
    thread_ids = _list_thread_ids()
    if not _claims:
        _owner_process_id, _earlier_thread_ids = os.getpid(), thread_ids
    _claims.add(claim := object())
    return claim


def release_process(claim: object) -> None:
    if claim in _claims:
        _claims.add(_SHUTDOWN_CLAIM)
        _claims.discard(claim)


def _list_thread_ids() -> set[int]:
    """Includes native threads. The result is empty on a system without /proc."""
    try:
        with os.scandir("/proc/self/task") as entries:
            return {int(entry.name) for entry in entries}
    except OSError:
        return set()


def _wait_for_shutdown() -> None:
    """Lets a child use gRPC if all clients are closed and its threads end, as they do once its last object is freed."""
    deadline = time.monotonic() + _SHUTDOWN_TIMEOUT_SECONDS
    while _claims == {_SHUTDOWN_CLAIM} and _earlier_thread_ids and not is_forked() and time.monotonic() < deadline:
        user_thread_ids = {
            thread.native_id for thread in threading.enumerate() if not thread.name.startswith(("epochkv-", "Dummy-"))
        }
        if _list_thread_ids() <= _earlier_thread_ids | user_thread_ids:
            _claims.discard(_SHUTDOWN_CLAIM)
        else:
            gc.collect()  # A client has reference cycles.
            time.sleep(_SHUTDOWN_POLL_SECONDS)


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_wait_for_shutdown)
