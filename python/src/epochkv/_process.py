"""The check that gRPC's process-wide state belongs to this process."""

import os

from ._errors import ClosedError

_owner_process_id: int | None = None


def is_forked() -> bool:
    """Reports whether this process descends by fork from one that had created a client."""
    return _owner_process_id not in (None, os.getpid())


def claim_process() -> None:
    """Must precede each use of gRPC. A child inherits gRPC's state without its threads, and its calls would hang."""
    global _owner_process_id
    if is_forked():
        raise ClosedError(
            f"process {_owner_process_id} created an epochkv client before it forked this one, so gRPC would hang: "
            'fork first, or use the start method "spawn" or "forkserver" of multiprocessing'
        )
    _owner_process_id = os.getpid()
