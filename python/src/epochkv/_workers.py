"""Daemon threads that run queued jobs."""

import collections
import contextlib
import logging
import threading
from collections.abc import Callable

logger = logging.getLogger("epochkv")

_IDLE_SECONDS = 1.0


class WorkerPool:
    """Unlike a ThreadPoolExecutor, it works after the main thread has returned, and while no thread can start."""

    def __init__(self, name: str, max_thread_count: float) -> None:
        self._name = name
        self._max_thread_count = max_thread_count
        self._condition = threading.Condition()
        self._jobs: collections.deque[Callable[[], object]] = collections.deque()
        self._thread_count = self._unfinished_count = 0
        self._is_closed = False

    def reserve_thread(self) -> None:
        """Starts the thread that stays until close, or raises RuntimeError. It must precede submit_job."""
        with self._condition:
            if self._thread_count == 0:
                self._start_thread()

    def submit_job(self, job: Callable[[], object]) -> None:
        with self._condition:
            self._jobs.append(job)
            self._unfinished_count += 1
            self._condition.notify_all()
            if self._thread_count < min(self._unfinished_count, self._max_thread_count):
                with contextlib.suppress(RuntimeError):  # The job waits for a running thread.
                    self._start_thread()

    def wait_until_idle(self) -> None:
        with self._condition:
            self._condition.wait_for(lambda: self._unfinished_count == 0 or self._thread_count == 0)

    def close(self) -> None:
        """Lets the threads exit once they have run all jobs."""
        with self._condition:
            self._is_closed = True
            self._condition.notify_all()

    def _start_thread(self) -> None:
        threading.Thread(target=self._run_jobs, name=self._name, daemon=True).start()
        self._thread_count += 1

    def _take_job(self) -> Callable[[], object] | None:
        """Returns None if the thread must exit."""
        with self._condition:
            while not self._jobs:
                has_timed_out = self._is_closed or not self._condition.wait_for(
                    lambda: self._jobs or self._is_closed, _IDLE_SECONDS if self._thread_count > 1 else None
                )
                if has_timed_out and (self._is_closed or self._thread_count > 1):
                    self._thread_count -= 1
                    return None
            return self._jobs.popleft()

    def _run_jobs(self) -> None:
        while (job := self._take_job()) is not None:
            try:
                job()
            except BaseException:  # A callback's SystemExit must not end the thread of the others.
                logger.exception("%s: %r failed", self._name, job)
            with self._condition:
                self._unfinished_count -= 1
                self._condition.notify_all()
