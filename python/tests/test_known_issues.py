"""Expected failures for the open bugs of the package."""

import contextlib
import threading
import time

import pytest

import epochkv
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
