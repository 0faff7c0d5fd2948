import contextlib
import itertools
import socket
import threading
import time

import pytest

import epochkv
from cluster import TIMEOUT_SECONDS, wait_until
from epochkv._native import node
from epochkv.api import protocol_pb2 as protocol
from proxy import Proxy, drop_response, forward_attempt, ignore_attempt, reject_with

LONG_TTL = 3600
redirect_attempt = reject_with(protocol.STATUS_REDIRECT)


def connect_through(*endpoints, **options):
    return epochkv.Client(endpoints, endpoints_only=True, **options)


def list_states(client, key):
    return [lease.state for lease in client.get_lease_history(key).leases]


def test_client_finds_a_working_endpoint_behind_silent_ones(cluster, key):
    with contextlib.ExitStack() as stack:
        # A listener that never accepts completes the TCP handshake, and then stays silent.
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(12)]
        silent_endpoints = [f"127.0.0.1:{listener.getsockname()[1]}" for listener in listeners]
        with epochkv.Client([*silent_endpoints, *cluster.endpoints], timeout=30) as client:
            assert client.get(key) is None


def test_calls_go_to_the_owner(proxy, key):
    isolate_proxy(proxy, redirect_attempt)
    with epochkv.Client(proxy.address) as client:
        assert client.put(key, b"") == client.get(key).version


def test_endpoint_forwards_calls_to_an_unreachable_owner(cluster, key, monkeypatch):
    async def open_only_endpoint(address, *arguments):
        if address not in cluster.endpoints:
            raise ConnectionRefusedError
        return await open_connection(address, *arguments)

    open_connection = node.open_connection
    monkeypatch.setattr(node, "open_connection", open_only_endpoint)
    with (
        epochkv.Client(cluster.endpoints) as client,
        client.lock(key, ttl=2) as lease,
        client.watch(key + "a") as watch,
    ):
        assert client.put(key + "a", b"") == next(watch).entry.version
        assert not lease.wait_until_ended(2.5)


@pytest.mark.parametrize("timeout", [threading.TIMEOUT_MAX, 1e18])
def test_lock_with_a_huge_timeout_takes_a_free_lock(client, executor, key, timeout):
    assert executor.submit(client.lock, key, timeout=timeout).result(TIMEOUT_SECONDS / 2).is_held()


def test_lock_keeps_one_waiter_and_its_position_after_lost_responses(client, proxied_client, proxy, executor, key):
    first_lease = client.lock(key, ttl=LONG_TTL)
    proxy.faults = [drop_response, forward_attempt, drop_response]
    waiter = executor.submit(proxied_client.lock, key, ttl=LONG_TTL)
    wait_until(lambda: len(proxy.attempts) > 2)
    later_waiter = executor.submit(client.lock, key, ttl=LONG_TTL)
    wait_until(lambda: len(proxy.attempts) > 3)
    first_lease.release()
    second_lease = waiter.result(TIMEOUT_SECONDS)
    assert not later_waiter.done()
    second_lease.release()
    later_waiter.result(TIMEOUT_SECONDS).release()
    assert list_states(client, key) == [epochkv.LeaseState.RELEASED] * 3


def test_lock_that_times_out_leaves_no_waiter(client, other_client, key):
    with client.lock(key, ttl=LONG_TTL), other_client, pytest.raises(epochkv.UnavailableError):
        other_client.lock(key, ttl=LONG_TTL, timeout=0.5)
    client.lock(key, timeout=TIMEOUT_SECONDS).release()
    assert list_states(client, key) == [epochkv.LeaseState.RELEASED] * 2


@pytest.fixture(params=[redirect_attempt, ignore_attempt], ids=["redirects", "is_silent"])
def isolating_fault(request):
    """Stands for a node that answers pings, but reaches no owner."""
    return request.param


def isolate_proxy(proxy, fault):
    proxy.default_fault = proxy.probe_fault = fault


@pytest.mark.parametrize("is_prefix", [False, True])
def test_watch_leaves_a_node_that_reaches_no_owner(cluster, client, proxy, isolating_fault, executor, key, is_prefix):
    proxy.faults, proxy.default_fault = [forward_attempt], isolating_fault
    with connect_through(proxy.address, cluster.endpoints[0]) as watcher:
        event = executor.submit(next, watcher.watch(key, prefix=is_prefix))
        assert client.put(key, b"") == event.result(TIMEOUT_SECONDS / 2).entry.version


def test_lock_leaves_a_node_that_reaches_no_owner(cluster, proxy, isolating_fault, key):
    isolate_proxy(proxy, isolating_fault)
    with connect_through(proxy.address, cluster.endpoints[0]) as waiting_client:
        assert waiting_client.lock(key, timeout=TIMEOUT_SECONDS / 2).is_held()


def test_watch_leaves_a_node_that_stays_overloaded(cluster, client, proxy, executor, key):
    proxy.faults, proxy.default_fault = [forward_attempt], reject_with(protocol.STATUS_OVERLOADED)
    with connect_through(proxy.address, cluster.endpoints[0]) as watcher:
        event = executor.submit(next, watcher.watch(key))
        assert client.put(key, b"") == event.result(TIMEOUT_SECONDS / 2).entry.version


def test_rejected_watch_backs_off(proxied_client, proxy, key):
    proxy.faults, proxy.default_fault = [forward_attempt], reject_with(protocol.STATUS_OVERLOADED)
    with proxied_client.watch(key):
        wait_until(lambda: len(proxy.attempts) > 16)
    assert max(later.time - earlier.time for earlier, later in itertools.pairwise(proxy.attempts)) > 0.3


def test_unavailable_partition_and_lock_timeout_move_no_other_call(cluster, proxy, key):
    partition = cluster.locate_key(key)["partition"]
    other_key = next(other for other in map(str, range(100)) if cluster.locate_key(other)["partition"] != partition)
    isolate_proxy(proxy, redirect_attempt)
    with (
        contextlib.closing(Proxy(cluster.endpoints[0])) as working,
        connect_through(working.address, proxy.address) as client,
    ):
        client.get(key)
        working.default_fault = lambda attempt: (
            redirect_attempt if attempt.request.key == other_key.encode() else forward_attempt
        )(attempt)
        with pytest.raises(epochkv.UnavailableError):
            client.with_timeout(1).get(other_key)
        with client.lock(key, ttl=LONG_TTL), pytest.raises(epochkv.UnavailableError):
            client.lock(key, timeout=0.5)
        client.get(key)
    assert {attempt.request.key for attempt in proxy.attempts} == {other_key.encode()}


def test_call_skips_adjacent_isolated_endpoints(cluster, key):
    with contextlib.ExitStack() as stack:
        proxies = [stack.enter_context(contextlib.closing(Proxy(cluster.endpoints[0]))) for _ in range(8)]
        for proxy in proxies:
            isolate_proxy(proxy, lambda attempt: time.sleep(0.5) or redirect_attempt(attempt))
        with connect_through(*(proxy.address for proxy in proxies), *cluster.endpoints, timeout=60) as client:
            client.get(key)
    assert not all(proxy.attempts for proxy in proxies)


@pytest.mark.parametrize("is_renewal", [False, True])
def test_call_passes_many_isolated_endpoints(cluster, key, is_renewal):
    with contextlib.ExitStack() as stack:
        proxies = [stack.enter_context(contextlib.closing(Proxy(cluster.endpoints[0]))) for _ in range(8)]
        client = stack.enter_context(
            connect_through(*(proxy.address for proxy in proxies), *cluster.endpoints, timeout=60)
        )
        lease = client.lock(key, ttl=12) if is_renewal else None
        for proxy in proxies:
            isolate_proxy(proxy, lambda attempt: time.sleep(0.5) or redirect_attempt(attempt))
        if lease:
            wait_until(lambda: client.get(key).version > lease.token)
            assert lease.is_held()
        else:
            assert client.get(key) is None


@pytest.mark.parametrize("method", ["get", "acquire_lease", "lock"])
def test_call_leaves_an_isolated_node_behind_a_load_balancer_within_10_seconds(
    proxied_client, proxy, isolating_fault, executor, key, method
):
    proxied_client.get(key)
    old_connections = list(proxy.connections)
    isolate_proxy(
        proxy, lambda attempt: (isolating_fault if attempt.connection in old_connections else forward_attempt)(attempt)
    )
    executor.submit(getattr(proxied_client, method), key).result(10)


def test_list_succeeds_if_its_response_takes_half_the_timeout(proxy, key):
    proxy.default_fault = lambda attempt: time.sleep(5) or attempt.forward()
    with connect_through(proxy.address, timeout=10) as slow_client:
        assert not slow_client.list_prefix(key).entries
