import contextlib
import itertools
import socket
import threading
import time

import pytest

import epochkv
from cluster import TIMEOUT_SECONDS, wait_until
from epochkv import _retry, _search, _wait_monitor
from epochkv._connection import Traffic
from epochkv._endpoints import Endpoints, Route
from epochkv.api.service_pb2 import Failure
from known_issues import KnownIssueError, expected_failure
from proxy import Proxy, reject_call

LONG_TTL = 3600


def test_client_finds_a_working_endpoint_behind_silent_ones(cluster, key):
    with contextlib.ExitStack() as stack:
        # A listener that never accepts completes the TCP handshake, and then stays silent.
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(12)]
        silent_endpoints = [f"127.0.0.1:{listener.getsockname()[1]}" for listener in listeners]
        with epochkv.Client([*silent_endpoints, *cluster.endpoints], timeout=30) as client:
            assert client.get(key) is None


def test_failover_needs_no_retry_budget(cluster, client, proxy, key, monkeypatch):
    monkeypatch.setattr(_retry.RetryBudget, "take_retry", lambda _: False)
    client.put(key, b"a")
    proxy.default_fault = lambda _, context: reject_call(context, Failure.UNAVAILABLE)
    for call in (lambda client: client.get(key), lambda client: client.watch(key).close()):
        with epochkv.Client([proxy.address, cluster.endpoints[0]]) as moving_client:
            call(moving_client)


def test_successful_retry_returns_its_budget(proxied_client, proxy, key, monkeypatch):
    monkeypatch.setattr(_retry, "_RETRIES_PER_SECOND", 0)
    for _ in range(70):
        proxy.faults = [lambda _, context: reject_call(context, Failure.OVERLOADED)]
        assert proxied_client.get(key) is None


@pytest.mark.parametrize("timeout", [threading.TIMEOUT_MAX, 1e18])
def test_lock_with_a_huge_timeout_takes_a_free_lock(client, executor, key, timeout):
    assert executor.submit(client.lock, key, timeout=timeout).result(TIMEOUT_SECONDS / 2).is_held()


def test_lock_withdraws_the_waiter_of_a_failed_attempt(client, proxy, executor, key):
    abandoned_calls = []

    def abandon_wait(forward, context):
        # As with a dead node, nothing tells the owner that this waiter's caller has gone.
        abandoned_calls.append(executor.submit(forward))
        time.sleep(0.5)
        reject_call(context, Failure.OUTCOME_UNKNOWN)

    first_lease = client.lock(key, ttl=LONG_TTL)
    proxy.faults = [abandon_wait]
    with epochkv.Client(proxy.address) as waiting_client:
        waiter = executor.submit(waiting_client.lock, key, ttl=LONG_TTL)
        wait_until(lambda: len(proxy.call_times) > 1)
        first_lease.release()
        second_lease = waiter.result(TIMEOUT_SECONDS)
        assert epochkv.LeaseState.EXPIRED not in [lease.state for lease in client.get_lease_history(key).leases]
        second_lease.release()


def test_lock_that_times_out_leaves_no_waiter(client, other_client, key):
    with client.lock(key, ttl=LONG_TTL), pytest.raises(epochkv.UnavailableError):
        other_client.lock(key, ttl=LONG_TTL, timeout=0.5)
    client.lock(key, timeout=TIMEOUT_SECONDS).release()
    assert epochkv.LeaseState.EXPIRED not in [lease.state for lease in client.get_lease_history(key).leases]


@pytest.fixture
def isolated_proxy(proxy):
    """Stands for a node that answers pings, but reaches no owner. Its waits end only with the test."""
    proxy.test_end = threading.Event()
    proxy.permit_fault = lambda _, context: reject_call(context, Failure.UNAVAILABLE)
    yield proxy
    proxy.test_end.set()


@pytest.mark.parametrize("is_prefix", [False, True])
def test_watch_leaves_a_node_that_reaches_no_owner(cluster, client, isolated_proxy, executor, key, is_prefix):
    def send_only_start(forward, _context):
        yield next(forward())
        isolated_proxy.test_end.wait()

    isolated_proxy.default_fault = send_only_start
    with epochkv.Client([isolated_proxy.address, cluster.endpoints[0]]) as watcher:
        event = executor.submit(next, watcher.watch(key, prefix=is_prefix))
        assert client.put(key, b"") == event.result(TIMEOUT_SECONDS / 2).entry.version


def test_lock_wait_leaves_a_node_that_reaches_no_owner(cluster, isolated_proxy, key):
    isolated_proxy.default_fault = lambda *_: isolated_proxy.test_end.wait()
    with epochkv.Client([isolated_proxy.address, cluster.endpoints[0]]) as waiting_client:
        assert waiting_client.lock(key, timeout=TIMEOUT_SECONDS / 2).is_held()


def test_lock_wait_keeps_its_position_on_a_slow_node(cluster, client, proxy, executor, key):
    probe_times = []

    def delay_probe(forward, _context):
        time.sleep(1.2)
        probe_times.append(time.monotonic())
        return forward()

    proxy.permit_fault = delay_probe
    with epochkv.Client([proxy.address, cluster.endpoints[0]]) as waiting_client:
        with client.lock(key, ttl=LONG_TTL):
            waiter = executor.submit(waiting_client.lock, key, ttl=LONG_TTL)
            wait_until(lambda: probe_times)
            later_waiter = executor.submit(client.lock, key, ttl=LONG_TTL)
            wait_until(lambda: len(probe_times) > 1)
            time.sleep(0.5)
        wait_until(lambda: waiter.done() or later_waiter.done())
        assert not later_waiter.done()
        waiter.result().release()
        later_waiter.result(TIMEOUT_SECONDS).release()


def reject_after_start(forward, context):
    yield next(forward())
    reject_call(context, Failure.OVERLOADED)


def test_watch_leaves_a_node_that_stays_overloaded(cluster, client, proxy, executor, key):
    proxy.default_fault = reject_after_start
    with epochkv.Client([proxy.address, cluster.endpoints[0]]) as watcher:
        event = executor.submit(next, watcher.watch(key))
        assert client.put(key, b"") == event.result(TIMEOUT_SECONDS / 2).entry.version


def test_watch_backs_off_although_each_attempt_starts(proxied_client, proxy, executor, key):
    proxy.default_fault = reject_after_start
    with proxied_client.watch(key) as watch:
        executor.submit(next, watch, None)
        wait_until(lambda: len(proxy.call_times) > 6)
    assert max(later - earlier for earlier, later in itertools.pairwise(proxy.call_times)) > 0.3


def test_lock_wait_leaves_a_node_whose_reads_time_out(cluster, isolated_proxy, key):
    isolated_proxy.permit_fault = lambda *_: isolated_proxy.test_end.wait()
    test_lock_wait_leaves_a_node_that_reaches_no_owner(cluster, isolated_proxy, key)


def test_one_check_leaves_several_isolated_endpoints(cluster, isolated_proxy, key, monkeypatch):
    checked_waits, check_wait = [], _wait_monitor.WaitMonitor._check_wait

    def record_check(monitor, wait):
        checked_waits.append(wait)
        check_wait(monitor, wait)

    monkeypatch.setattr(_wait_monitor.WaitMonitor, "_check_wait", record_check)
    # A busy machine can delay the working endpoint.
    monkeypatch.setattr(_wait_monitor, "_PROBE_TIMEOUT_SECONDS", TIMEOUT_SECONDS)
    isolated_proxy.default_fault = lambda *_: isolated_proxy.test_end.wait()
    with epochkv.Client([isolated_proxy.address] * 3 + [cluster.endpoints[0]]) as waiting_client:
        waiting_client.lock(key, timeout=TIMEOUT_SECONDS / 2)
    assert sum(wait.connection.address == isolated_proxy.address for wait in checked_waits) == 1


def reject_as_unavailable(_forward, context):
    reject_call(context, Failure.UNAVAILABLE)


def test_lock_timeout_selects_no_isolated_endpoint(cluster, client, isolated_proxy, key):
    isolated_proxy.default_fault = lambda *_: isolated_proxy.test_end.wait()
    endpoints = [cluster.endpoints[0]] + [isolated_proxy.address] * 3
    with client.lock(key, ttl=LONG_TTL), epochkv.Client(endpoints) as waiter:
        with pytest.raises(epochkv.UnavailableError):
            waiter.lock(key, timeout=0.5)
        isolated_proxy.default_fault = lambda _, context: reject_call(context, Failure.INVALID)
        assert waiter.lock(key + "free").is_held()


def test_unavailable_partition_selects_no_isolated_endpoint(cluster, isolated_proxy, key):
    isolated_proxy.default_fault = lambda _, context: reject_call(context, Failure.UNAVAILABLE, pushback_ms=-1)
    with (
        contextlib.closing(Proxy(cluster.endpoints[0])) as working_proxy,
        epochkv.Client([working_proxy.address, isolated_proxy.address]) as client,
    ):
        working_proxy.faults = [isolated_proxy.default_fault]
        working_proxy.permit_fault = reject_as_unavailable
        with pytest.raises(epochkv.UnavailableError):
            client.get("unavailable")
        assert client.lock(key).is_held()


@pytest.mark.parametrize("is_renewal", [False, True])
def test_call_skips_adjacent_isolated_endpoints(cluster, client, proxy, key, is_renewal):
    isolated_count = 8

    def reject_late(forward, context):
        time.sleep(0.5)
        reject_as_unavailable(forward, context)

    with epochkv.Client([proxy.address] * isolated_count + cluster.endpoints * 6, timeout=60) as moving_client:
        if is_renewal:
            moving_client.lock(key, ttl=12)
        proxy.call_times.clear()
        proxy.default_fault, proxy.permit_fault = reject_late, reject_as_unavailable
        if is_renewal:
            version = client.get(key).version
            wait_until(lambda: client.get(key).version > version)
        else:
            moving_client.get(key)
    assert len(proxy.call_times) < isolated_count


@pytest.mark.parametrize("method", ["get", "acquire_lease", "lock"])
def test_call_leaves_an_isolated_node_behind_a_load_balancer(isolated_proxy, executor, key, method):
    peers = []

    def isolate_first_connection(forward, context):
        peers.append(context.peer())
        if context.peer() != peers[0]:
            return forward()
        if context.time_remaining() > LONG_TTL:  # A wait without a deadline gets no error.
            isolated_proxy.test_end.wait()
        return reject_as_unavailable(forward, context)

    isolated_proxy.default_fault = isolated_proxy.permit_fault = isolate_first_connection
    with epochkv.Client(isolated_proxy.address) as client:
        executor.submit(getattr(client, method), key).result(TIMEOUT_SECONDS / 2)


def test_wait_prefers_an_endpoint_that_was_selected_after_its_failure_there():
    with contextlib.closing(Endpoints(["127.0.0.1:0"] * 4, None)) as endpoints:
        route = Route(endpoints, Traffic.WAITS)
        for _ in range(endpoints.count):
            route.record_failure(route.choose_connection())
        isolated_connection = route.choose_connection()
        endpoints.select_endpoint(endpoints.get_connection(Traffic.OTHERS, 3))
        route.record_failure(isolated_connection)
        for expected_index in (3, 1, 2, 0):
            connection = route.choose_connection()
            assert connection.endpoint_index == expected_index
            route.record_failure(connection)


def test_search_for_other_traffic_does_not_suppress_that_for_leases(client, monkeypatch):
    searches = []

    def block_search(_self, traffic, _key):
        searches.append(traffic)
        client._transport.closed.wait()

    monkeypatch.setattr(_search.EndpointSearch, "_select_working_connection", block_search)
    client._transport.search.start_search(Traffic.OTHERS, b"key")
    wait_until(lambda: searches)
    client._transport.search.start_search(Traffic.LEASES, b"key")
    wait_until(lambda: Traffic.LEASES in searches)


def test_lock_leaves_an_isolated_node_behind_a_load_balancer_within_10_seconds(proxied_client, proxy, key):
    def isolate_old_connections(forward, context):
        if context.peer() not in old_peers:
            return forward()
        wait_until(lambda: not context.is_active())
        return reject_as_unavailable(forward, context)

    # This lock does not start the WaitMonitor, so that its phase is the same in each measurement.
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(proxied_client._transport.waits, "track_wait", lambda *_: contextlib.nullcontext())
        proxied_client.lock(key).release()
    old_peers = set(proxy.peers_by_method.values())
    proxy.default_fault = proxy.permit_fault = isolate_old_connections
    start_time = time.monotonic()
    proxied_client.lock(key, ttl=LONG_TTL, timeout=TIMEOUT_SECONDS)
    latency = time.monotonic() - start_time
    assert latency <= 10, f"lock took {latency:.1f} s, expected at most 10 s"


@expected_failure()
def test_list_succeeds_if_its_response_takes_half_the_timeout(proxy, key):
    def delay_response(forward, _context):
        time.sleep(2.5)
        return forward()

    proxy.default_fault = delay_response
    with epochkv.Client(proxy.address, timeout=5) as slow_client:
        try:
            assert not slow_client.list_prefix(key).entries
        except epochkv.UnavailableError as error:
            raise KnownIssueError(f"a response after 2.5 s missed the timeout of 5 s: {error}") from error
