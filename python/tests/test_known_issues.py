"""Expected failures for the open bugs of the package."""

import asyncio
import contextlib
import signal
import subprocess
import sys
import threading
import time

import pytest

import epochkv
from cluster import TIMEOUT_SECONDS, start_process
from epochkv import Transaction
from epochkv._blocking.threads import get_loop_thread
from epochkv.api import protocol_pb2 as protocol
from known_issues import KnownIssueError, expected_failure
from proxy import reject_with

# The time for which a test waits for something that the bug prevents for good.
SYMPTOM_SECONDS = 3


def is_key_freed(client, key):
    deadline = time.monotonic() + SYMPTOM_SECONDS
    while (entry := client.get(key)) and time.monotonic() < deadline:
        time.sleep(0.05)
    return entry is None


@expected_failure()
def test_attached_lease_is_freed_after_its_outcome_has_expired(client, proxied_client, proxy, key):
    def expire_outcome(attempt):
        """Stands for a lost answer, and an outage that outlasts the outcome."""
        assert attempt.forward().status == protocol.STATUS_OK
        return proxy.resolve_fault(attempt)

    session = proxied_client.open_session(key + "session", ttl=3600)
    proxy.faults, proxy.resolve_fault = [expire_outcome], reject_with(protocol.STATUS_OUTCOME_EXPIRED)
    with pytest.raises((epochkv.OutcomeUnknownError, epochkv.LeaseHeldError)):
        proxied_client.acquire_lease(key, ttl=1, session=session)
    if not is_key_freed(client, key) and session.is_held():
        raise KnownIssueError("the key is held without a handle, expected its release or the end of the session")


@expected_failure()
def test_exit_releases_an_attached_lock_after_a_failed_transaction(client, key):
    session = client.open_session(key + "session", ttl=3600)
    with (
        contextlib.suppress(epochkv.LeaseLostError),
        client.lock(key, ttl=1, session=session) as lease,
        pytest.raises(epochkv.ConditionFailedError),
    ):
        client.commit(Transaction().if_absent(key).release(key, lease.token))
    if not is_key_freed(client, key):
        raise KnownIssueError("the key is held after its block, expected a release")


@expected_failure()
def test_interrupted_exit_ends_the_renewals(client, key, monkeypatch):
    loop, is_busy, is_interrupted = get_loop_thread()._loop, threading.Event(), threading.Event()

    def queue_and_interrupt(callback):
        """Raises where the exception of a signal handler would, while the loop is busy."""
        monkeypatch.undo()
        loop.call_soon_threadsafe(lambda: is_busy.set() or is_interrupted.wait())
        is_busy.wait()
        loop.call_soon_threadsafe(callback)
        raise InterruptedError

    lease = client.lock(key, ttl=3600)
    try:
        with pytest.raises(InterruptedError), lease:
            monkeypatch.setattr(loop, "call_soon_threadsafe", queue_and_interrupt)
    finally:
        is_interrupted.set()
    if not lease.wait_until_ended(SYMPTOM_SECONDS):
        raise KnownIssueError("the handle is valid after its block, expected its end")


class LoopWithPlainHandles(asyncio.SelectorEventLoop):
    """Like uvloop, it returns a handle without a time for a delay of 0."""

    def call_later(self, delay, callback, *arguments, **options):
        if delay <= 0:
            return self.call_soon(callback, *arguments, **options)
        return super().call_later(delay, callback, *arguments, **options)


@expected_failure()
def test_client_works_on_a_loop_like_uvloop(cluster, key):
    async def put_key():
        failure = asyncio.get_running_loop().create_future()
        asyncio.get_running_loop().set_exception_handler(
            lambda _, context: failure.done() or failure.set_result(context)
        )
        async with epochkv.aio.Client(cluster.endpoints) as client:
            put = asyncio.ensure_future(client.put(key, b""))
            await asyncio.wait([put, failure], return_when=asyncio.FIRST_COMPLETED)
            if failure.done():
                put.cancel()
                assert "has no attribute 'when'" in str(failure.result()["exception"])
                raise KnownIssueError(f"the loop has logged {failure.result()['exception']!r}, expected a result")
            await put

    with asyncio.Runner(loop_factory=LoopWithPlainHandles) as runner:
        runner.run(put_key())


CLOSE_IN_FINALIZER = """
import sys, epochkv

class Worker:
    client = epochkv.Client(sys.argv[1])

    def __del__(self):
        print("finalizing", flush=True)
        self.client.close()

worker = Worker()
worker.client.get("a")
"""


@expected_failure()
def test_program_exits_if_a_finalizer_closes_the_client(cluster):
    with start_process(sys.executable, "-c", CLOSE_IN_FINALIZER, cluster.endpoints[0]) as process:
        assert process.stdout.readline() == "finalizing\n"
        try:
            assert process.wait(SYMPTOM_SECONDS) == 0
        except subprocess.TimeoutExpired:
            raise KnownIssueError(f"the program runs {SYMPTOM_SECONDS} s after its end, expected an exit") from None


FORK_DURING_FIRST_CALL = """
import asyncio, os, signal, sys, threading, epochkv

get_running_loop, is_in_call, has_forked = asyncio.get_running_loop, threading.Event(), threading.Event()

def get_loop_slowly():
    if sys._getframe(1).f_code.co_name == "loop":
        asyncio.get_running_loop = get_running_loop
        is_in_call.set()
        has_forked.wait(20)
    return get_running_loop()

asyncio.get_running_loop = get_loop_slowly
threading.Thread(target=epochkv.Client(sys.argv[1]).get, args=["a"], daemon=True).start()
is_in_call.wait(20)
if os.fork() == 0:
    signal.alarm(int(sys.argv[2]))
    epochkv.Client(sys.argv[1]).get("a")
    os._exit(0)
has_forked.set()
print(os.waitstatus_to_exitcode(os.wait()[1]))
"""


@expected_failure()
def test_child_that_is_forked_during_a_first_call_can_call(cluster):
    command = [sys.executable, "-c", FORK_DURING_FIRST_CALL, cluster.endpoints[0], str(SYMPTOM_SECONDS)]
    status = int(subprocess.check_output(command, timeout=TIMEOUT_SECONDS))
    if status == -signal.SIGALRM:
        raise KnownIssueError(f"the child's call has not ended after {SYMPTOM_SECONDS} s, expected a result")
    assert status == 0
