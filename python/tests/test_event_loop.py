import asyncio
import select
import time

import epochkv
from cluster import TIMEOUT_SECONDS
from epochkv import aio
from epochkv._native.barriers import Barrier, Barriers


def test_many_waiters_that_time_out_together_take_little_cpu_time(cluster, key):
    async def run_waiters():
        async with aio.Client(cluster.native_endpoints) as client, await client.lock(key):
            errors = await asyncio.gather(*(client.lock(key, timeout=4) for _ in range(2000)), return_exceptions=True)
            assert {type(error) for error in errors} == {epochkv.UnavailableError}

    start_cpu_time = time.thread_time()
    asyncio.run(run_waiters())
    assert time.thread_time() - start_cpu_time < 10


def test_call_waits_only_for_the_barriers_at_its_start():
    barriers = Barriers()

    async def add_barrier_and_waiter():
        barrier = Barrier([b"k"])
        barriers.add_barrier(barrier)
        barriers.mark_running(barrier)
        waiter = asyncio.create_task(barriers.wait_for_scopes([b"k"], None))
        await asyncio.sleep(0)
        return barrier, waiter

    async def remove_barriers():
        added, waiters = zip(*[await add_barrier_and_waiter() for _ in range(4)], strict=True)
        barriers.remove_barrier(added[1])
        barriers.remove_barrier(added[3], is_resolved=False)
        assert (await asyncio.wait(waiters, timeout=0.05))[0] == {waiters[3]}
        barriers.remove_barrier(added[0])
        assert (await asyncio.wait(waiters, timeout=0.05))[1] == {waiters[2]}
        barriers.remove_barrier(added[2])
        assert await asyncio.gather(*waiters) == [True, True, True, False]
        assert not barriers.queues

    asyncio.run(remove_barriers())


def test_renewal_needs_one_iteration_for_its_request_and_one_for_its_response(proxy, key):
    async def renew_lease():
        async with aio.Client(proxy.address, endpoints_only=True) as client, await client.lock(key, ttl=600) as lease:
            send_time = lease._send_time
            lease._renewal_time = 0
            lease._caller.handles.set_timer(lease, 0)
            while lease._renewal is None:
                await asyncio.sleep(0)
            connection = lease._renewal.node.connection._transport.get_extra_info("socket")
            assert select.select([connection], [], [], TIMEOUT_SECONDS)[0], "the renewal is still unsent"
            await asyncio.sleep(0)  # This task runs ahead of the read in the next iteration.
            await asyncio.sleep(0)
            assert lease._send_time > send_time

    asyncio.run(renew_lease())
