import contextlib
import socket
import threading
import time

import pytest

import epochkv
from cluster import TIMEOUT_SECONDS, wait_until
from epochkv._blocking.threads import get_loop_thread
from epochkv.api import protocol_pb2 as protocol
from proxy import REJECTIONS, Proxy, drop_response, ignore_attempt, reject_with


def test_write_applies_once_after_lost_responses(client, proxied_client, proxy, key):
    proxy.faults = [drop_response, drop_response]
    with client.watch(key) as watch:
        versions = [proxied_client.put(key, b"a"), client.put(key, b"b")]
        assert [next(watch).entry.version, next(watch).entry.version] == versions
    requests = [attempt.request for attempt in proxy.attempts]
    assert len({(request.client_id, request.sequence, request.seen_version) for request in requests}) == 1
    assert [request.is_retry for request in requests] == [False, True, True]


@pytest.mark.parametrize("status", REJECTIONS)
@pytest.mark.parametrize("idempotency_key", [None, "own"])
def test_rejected_retry_leaves_outcome_unknown(client, proxied_client, proxy, key, status, idempotency_key):
    proxied_client.get(key)  # The short timeout must not include the dial.
    proxy.faults, proxy.default_fault = [drop_response], reject_with(status)
    with pytest.raises(epochkv.OutcomeUnknownError):
        proxied_client.with_timeout(1).put(key, b"a", idempotency_key=idempotency_key)
    wait_until(lambda: client.get(key))
    if idempotency_key:
        assert client.get(key).version == client.put(key, b"a", idempotency_key=idempotency_key)
    with pytest.raises(epochkv.NotAppliedError):
        proxied_client.with_timeout(1).put(key, b"b")
    assert client.get(key).value == b"a"


def test_delayed_attempt_cannot_apply_after_failed_condition(client, proxied_client, proxy, key):
    client.put(key, b"a")
    proxy.faults = [ignore_attempt]
    with pytest.raises(epochkv.ConditionFailedError):
        proxied_client.put(key, b"b", if_absent=True)
    client.delete(key)
    assert proxy.attempts[0].forward().status == protocol.STATUS_CONDITION_FAILED
    assert client.get(key) is None


def test_write_without_connection_is_not_applied(key):
    with socket.socket() as unlistening_socket:
        unlistening_socket.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{unlistening_socket.getsockname()[1]}"
        with epochkv.Client(address, timeout=2) as client, pytest.raises(epochkv.UnavailableError, match="Refused"):
            client.put(key, b"a")


def test_failed_endpoint_is_used_once_it_returns(cluster, key):
    with socket.socket() as unlistening_socket:
        unlistening_socket.bind(("127.0.0.1", 0))
        port = unlistening_socket.getsockname()[1]
        with epochkv.Client(f"127.0.0.1:{port}") as client:
            with pytest.raises(epochkv.UnavailableError):
                client.with_timeout(0.5).get(key)
            unlistening_socket.close()
            with contextlib.closing(Proxy(cluster.endpoints[0], port)):
                assert client.get(key) is None


def test_retry_waits_for_the_pause(proxied_client, proxy, key):
    proxy.faults = [reject_with(protocol.STATUS_OVERLOADED, retry_after_ms=400)]
    proxied_client.put(key, b"a")
    assert proxy.attempts[1].time - proxy.attempts[0].time >= 0.4


def test_pause_beyond_the_timeout_prevents_retry(proxied_client, proxy, executor, key):
    proxy.faults = [reject_with(protocol.STATUS_OVERLOADED, retry_after_ms=600_000)]
    call = executor.submit(proxied_client.with_timeout(300).put, key, b"a")
    assert isinstance(call.exception(TIMEOUT_SECONDS), epochkv.OverloadedError)
    assert len(proxy.attempts) == 1


def test_budget_bounds_retries_of_all_threads(proxied_client, proxy, executor, key):
    proxy.default_fault = reject_with(protocol.STATUS_OVERLOADED)
    start_time, call_count = time.monotonic(), 100
    calls = [executor.submit(proxied_client.with_timeout(1).get, key) for _ in range(call_count)]
    assert all(isinstance(call.exception(), epochkv.NotAppliedError) for call in calls)
    assert len(proxy.attempts) - call_count <= 10 + 10 * (time.monotonic() - start_time)


def test_successful_retry_returns_its_budget(proxied_client, proxy, key, monkeypatch):
    for _ in range(70):
        proxy.faults = [reject_with(protocol.STATUS_OVERLOADED)]
        assert proxied_client.get(key) is None
        monkeypatch.setattr("epochkv._native.budget._RETRIES_PER_SECOND", 0)


def test_late_response_gives_no_seen_version(client, proxied_client, proxy, key, monkeypatch):
    def forward_and_pause_client(attempt):
        response = attempt.forward()
        versions.append(client.put(key, b"later"))
        get_loop_thread().call_soon(lambda: is_paused.set() or time.sleep(0.7))
        is_paused.wait()
        return response

    versions, is_paused = [], threading.Event()
    proxied_client.get(key)
    monkeypatch.setattr("epochkv._native.engine._MAX_SEEN_VERSION_AGE_SECONDS", 0.5)
    proxy.faults = [forward_and_pause_client]
    proxied_client.put(key, b"first")
    proxied_client.put(key, b"second")
    assert proxy.attempts[-1].request.seen_version >= versions[0]
