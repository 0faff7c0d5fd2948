import asyncio
import functools

import pytest

import epochkv
from cluster import TIMEOUT_SECONDS
from epochkv import aio
from epochkv.api import protocol_pb2 as protocol
from proxy import forward_attempt, ignore_attempt


def run_on_loop(test):
    @functools.wraps(test)
    def run_test(*arguments, **options):
        asyncio.run(test(*arguments, **options), debug=True)

    return run_test


@run_on_loop
async def test_closed_client_leaves_no_task(cluster, key):
    async with aio.Client(cluster.native_endpoints) as client:
        lease, lost = await client.lock(key, value=b"a"), asyncio.Event()
        lease.add_loss_callback(lost.set)
        async with await client.cache_prefix(key) as cache, client.observe_leader(key) as leaders:
            assert (await anext(leaders)).value == b"a"
            await lease.set_value(b"b")
            assert await cache.wait_until(lambda entries: entries[key].value == b"b")
            assert not await cache.wait_until(lambda entries: not entries, timeout=0.1)
        assert [info.entry.token async for info in client.list_leases(key)] == [lease.token]
        watch = await client.watch(key)
    await lost.wait()
    with pytest.raises(epochkv.ClosedError):
        await anext(watch)
    assert asyncio.all_tasks() == {asyncio.current_task()}


@run_on_loop
async def test_cancelled_write_does_not_overwrite_the_next(proxy, key):
    async with aio.Client(proxy.address, endpoints_only=True) as client:
        await client.put(key, b"first")
        proxy.default_fault = ignore_attempt
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(client.put(key, b"cancelled"), 0.2)
        proxy.default_fault = forward_attempt
        await client.put(key, b"last")
        assert proxy.attempts[1].forward().status == protocol.STATUS_NEVER_APPLIED
        assert (await client.get(key)).value == b"last"


@run_on_loop
async def test_write_follows_a_cancelled_one_whose_task_has_not_resumed(proxy, key):
    async with aio.Client(proxy.address, endpoints_only=True) as client:
        await client.put(key, b"first")
        proxy.faults, proxy.resolve_fault = [ignore_attempt], ignore_attempt
        task = asyncio.create_task(client.put(key, b"cancelled"))
        while len(proxy.attempts) < 2:
            await asyncio.sleep(0)
        task.cancel()
        with pytest.raises(epochkv.UnavailableError, match="unresolved"):
            await client.with_timeout(0.5).put(key, b"last")
        proxy.resolve_fault = forward_attempt
        await client.put(key, b"last")
        proxy.attempts[1].forward()
        assert (await client.get(key)).value == b"last"


@run_on_loop
async def test_write_follows_an_expired_one_whose_task_has_not_resumed(proxy, key):
    async with aio.Client(proxy.address, endpoints_only=True) as client:
        await client.put(key, b"first")
        proxy.default_fault = proxy.resolve_fault = ignore_attempt
        task = asyncio.create_task(client.with_timeout(1).put(key, b"expired"))
        while len(proxy.attempts) < 2:
            await asyncio.sleep(0)
        (call,) = client._engine.calls
        while not call.future.done():
            await asyncio.sleep(0)
        assert task.cancel()
        proxy.default_fault = forward_attempt
        with pytest.raises(epochkv.UnavailableError, match="unresolved"):
            await client.with_timeout(0.5).put(key, b"last")


@run_on_loop
async def test_client_works_after_a_program_has_cancelled_all_tasks(proxy, key):
    async with aio.Client(proxy.address, endpoints_only=True, timeout=5) as client:
        lease, watch = await client.lock(key + "lease", ttl=5), await client.watch(key + "watched")
        proxy.default_fault = proxy.resolve_fault = ignore_attempt
        with pytest.raises(epochkv.OutcomeUnknownError):
            await client.with_timeout(0.6).put(key, b"unknown")
        [unknown_attempt, *_] = (attempt for attempt in proxy.attempts if attempt.request.key == key.encode())
        tasks = asyncio.all_tasks() - {asyncio.current_task()}
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
        proxy.default_fault = proxy.resolve_fault = forward_attempt
        await client.put(key, b"last")
        assert unknown_attempt.forward().status == protocol.STATUS_NEVER_APPLIED
        assert not await lease.wait_until_ended(5)
        with pytest.raises(epochkv.ClosedError):
            await anext(watch)


@pytest.mark.parametrize("is_contended", [False, True])
@run_on_loop
async def test_lock_that_is_cancelled_at_any_time_leaves_the_key_free(cluster, key, is_contended):
    async with aio.Client(cluster.endpoints) as client, await client.open_session(key + "session") as session:
        for step in range(50):
            holder = await client.acquire_lease(key, ttl=3600) if is_contended else None
            waiter = asyncio.create_task(client.lock(key, session=session))
            release = asyncio.create_task(holder.release() if holder else asyncio.sleep(0))
            for _ in range(step):
                await asyncio.sleep(0)
            waiter.cancel()
            [lease] = await asyncio.gather(waiter, return_exceptions=True)
            await release
            if isinstance(lease, aio.Lease):
                await lease.release()
            assert await client.get(key) is None


@run_on_loop
async def test_cancelled_wait_for_an_event_skips_none(cluster, key):
    async with aio.Client(cluster.endpoints) as client, await client.watch(key) as watch:
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(anext(watch), 0.1)
        assert await client.put(key, b"") == (await anext(watch)).entry.version


def test_client_rejects_another_event_loop(cluster, key):
    client = aio.Client(cluster.endpoints)
    with asyncio.Runner() as runner:
        runner.run(client.get(key))
        with pytest.raises(epochkv.ClosedError, match="event loop"):
            asyncio.run(client.get(key))
        runner.run(client.close())


@run_on_loop
async def test_read_locks_of_one_key_take_linear_time(cluster, key, monkeypatch):
    lock_count, token_reads = 300, []

    def get_token(lease):
        token_reads.append(None)
        return vars(lease)["token"]

    token_property = property(get_token, lambda lease, token: vars(lease).update(token=token))
    monkeypatch.setattr(aio.Lease, "token", token_property, raising=False)
    async with aio.Client(cluster.native_endpoints) as client:
        leases = [await client.acquire_lease(key, shared=True, ttl=3600) for _ in range(lock_count)]
        for lease in leases:
            await client.get(key)
            assert lease.is_held()
            await lease.release()
        assert await client.get(key) is None
    assert len(token_reads) < 30 * lock_count


class LoopWithPlainHandles(asyncio.SelectorEventLoop):
    """Like uvloop, it returns a handle without a time for a delay of 0."""

    def call_later(self, delay, callback, *arguments, **options):
        if delay <= 0:
            return self.call_soon(callback, *arguments, **options)
        return super().call_later(delay, callback, *arguments, **options)


def test_client_works_on_a_loop_like_uvloop(cluster, key):
    async def put_key():
        async with epochkv.aio.Client(cluster.endpoints) as client, asyncio.timeout(TIMEOUT_SECONDS):
            version = await client.put(key, b"")
            assert (await client.get(key)).version == version

    with asyncio.Runner(loop_factory=LoopWithPlainHandles) as runner:
        runner.run(put_key())
