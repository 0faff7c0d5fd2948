"""Leases whose handles have ended before them."""

import asyncio
import contextlib
import threading
import time

import pytest

import epochkv
from cluster import wait_until
from epochkv import Transaction
from epochkv._blocking.threads import get_loop_thread
from epochkv.api import protocol_pb2 as protocol


def fail_release(client, lease):
    with pytest.raises(epochkv.ConditionFailedError):
        client.commit(Transaction().if_absent(lease.key).release(lease.key, lease.token))


@pytest.mark.parametrize("is_attached", [True, False])
def test_exit_releases_a_lock_after_a_failed_transaction(client, key, is_attached):
    session = client.open_session(key + "session", ttl=3600) if is_attached else None
    with contextlib.suppress(epochkv.LeaseLostError), client.lock(key, ttl=3600, session=session) as lease:
        fail_release(client, lease)
    assert client.get(key) is None


def test_resumed_lease_outlasts_its_failed_transaction(client, key):
    session = client.open_session(key + "session", ttl=3600)
    with contextlib.suppress(epochkv.LeaseLostError), client.lock(key, ttl=1, session=session) as lease:
        fail_release(client, lease)
        resumed = client.resume_lease(key, lease.token, session=session)
    time.sleep(1.5)
    assert resumed.is_held()
    assert client.get(key).token == lease.token


@pytest.mark.parametrize("is_cancelled_first", [True, False])
def test_resumed_lease_outlasts_its_cancelled_transfer(client, proxy, key, is_cancelled_first):
    proxy.default_fault = lambda attempt: (
        None if attempt.request.operation == protocol.OPERATION_LEASE_TRANSFER else attempt.forward()
    )

    async def resume_during_transfer():
        async with epochkv.aio.Client([proxy.address], endpoints_only=True) as holder:
            session = await holder.open_session(key + "session", ttl=3600)
            lease = await holder.lock(key, session=session)
            transfer = asyncio.create_task(lease.transfer("successor"))
            await asyncio.sleep(0.1)
            if is_cancelled_first:
                transfer.cancel()
            else:
                asyncio.get_running_loop().call_later(0.3, transfer.cancel)
            resumed = await holder.resume_lease(key, lease.token, session=session)
            assert transfer.done()
            await asyncio.sleep(1)
            assert resumed.is_held()
            assert client.get(key).token == lease.token

    asyncio.run(resume_during_transfer())


def test_exit_leaves_a_lease_to_its_unfinished_transaction(cluster, key):
    async def commit_after_exit():
        async with epochkv.aio.Client(cluster.endpoints) as client:
            lease = await client.lock(key, ttl=3600)
            commit = asyncio.create_task(client.commit(Transaction().release(key, lease.token)))
            await asyncio.sleep(0)
            with pytest.raises(epochkv.LeaseLostError):
                await lease.__aexit__(None)
            assert not commit.done()
            await commit

    asyncio.run(commit_after_exit())


@pytest.mark.parametrize("is_queued", [True, False])
@pytest.mark.parametrize("method_name", ["__exit__", "release"])
def test_interrupted_release_frees_the_lease(client, key, monkeypatch, method_name, is_queued):
    loop, is_busy, is_interrupted = get_loop_thread()._loop, threading.Event(), threading.Event()

    def queue_and_interrupt(callback):
        """Raises where the exception of a signal handler would, while the loop is busy."""
        monkeypatch.undo()
        loop.call_soon_threadsafe(lambda: is_busy.set() or is_interrupted.wait())
        is_busy.wait()
        if is_queued:
            loop.call_soon_threadsafe(callback)
        raise InterruptedError

    lease = client.lock(key, ttl=3600)
    monkeypatch.setattr(loop, "call_soon_threadsafe", queue_and_interrupt)
    try:
        with pytest.raises(InterruptedError):
            lease.release() if method_name == "release" else lease.__exit__(None)
    finally:
        is_interrupted.set()
    wait_until(lambda: client.get(key) is None)
    assert not lease.is_held()
