import gc
import itertools
import json
import sys
import time
import urllib.request

import pytest

import epochkv
from cluster import TIMEOUT_SECONDS, start_cluster, wait_until
from epochkv.api import protocol_pb2 as protocol
from proxy import forward_attempt, reject_with


def test_watch_resumes_from_cursor(client, key):
    with client.watch(key) as watch:
        client.put(key, b"a")
        assert next(watch).type == epochkv.EventType.PUT
    client.delete(key)
    with client.watch(key, cursor=watch.cursor) as watch:
        assert next(watch).type == epochkv.EventType.DELETE


def test_cursor_skips_no_unread_event(client, key):
    with client.watch(key, prefix=True) as watch:
        client.commit(epochkv.Transaction().put(key + "a", b"").put(key + "b", b""))
        assert next(watch).entry.key == key + "a"
    client.put(key + "c", b"")
    with client.watch(key, prefix=True, cursor=watch.cursor) as watch:
        assert next(event.entry.key for event in watch if event.entry.key != key + "a") == key + "b"


def test_close_ends_blocked_iteration(client, executor, key):
    with client.watch(key) as watch:
        events = executor.submit(list, watch)
    assert events.result(TIMEOUT_SECONDS) == []


def test_malformed_cursor_is_rejected(client, key):
    with pytest.raises(epochkv.InvalidError):
        client.watch(key, cursor="?")


def test_start_of_watch_times_out(proxy, key):
    proxy.default_fault = reject_with(protocol.STATUS_REDIRECT)
    with (
        epochkv.Client(proxy.address, timeout=0.2, endpoints_only=True) as client,
        pytest.raises(epochkv.UnavailableError),
    ):
        client.watch(key)


def test_cache_follows_changes(client, key):
    client.put(key + "a", b"a")
    with client.cache_prefix(key) as cache:
        assert cache.get(key + "a").value == b"a"
        client.delete(key + "a")
        with client.acquire_lease(key + "b"):
            assert cache.wait_until(lambda entries: set(entries) == {key + "b"}, TIMEOUT_SECONDS)
        assert cache.wait_until(lambda entries: not entries, TIMEOUT_SECONDS)
    with pytest.raises(epochkv.ClosedError):
        cache.get_entries()


def test_cache_lists_again_after_lost_history(client, proxied_client, proxy, key):
    def lose_history(attempt):
        client.commit(epochkv.Transaction().delete(key + "a").put(key + "b", b""))
        return reject_with(protocol.STATUS_HISTORY_LOST)(attempt)

    client.put(key + "a", b"")
    proxy.faults = [forward_attempt, lose_history]
    with proxied_client.cache_prefix(key) as cache:
        assert cache.wait_until(lambda entries: set(entries) == {key + "b"}, TIMEOUT_SECONDS)
        client.delete(key + "b")
        assert cache.wait_until(lambda entries: not entries, TIMEOUT_SECONDS)


def test_watch_takes_the_cursor_of_a_redirect_that_follows_the_new_route(proxied_client, proxy, key):
    def announce_new_epoch(attempt):
        route = {"partition": attempt.request.partition, "epoch": attempt.request.epoch + 1}
        route["members"] = [{"name": "n1", "address": proxy.address}]
        return reject_with(protocol.STATUS_REDIRECT, routes=[route], root_count=16)(attempt)

    def redirect_late(attempt):
        wait_until(lambda: proxy.attempts[-1].request.epoch > attempt.request.epoch)
        return reject_with(protocol.STATUS_REDIRECT, commit_version=attempt.request.after_version + 7)(attempt)

    def list_cursors():
        return [attempt.request.after_version for attempt in proxy.attempts if attempt.request.wait_ms]

    proxy.faults = [forward_attempt, redirect_late, announce_new_epoch]
    proxy.default_fault = reject_with(protocol.STATUS_NOT_FOUND)
    with proxied_client.watch(key):
        wait_until(list_cursors)
        proxied_client.get(key)
        wait_until(lambda: len(list_cursors()) > 1)
    assert list_cursors()[1] == list_cursors()[0] + 7


def interrupt_at_call(call_number, function):
    """Raises KeyboardInterrupt at an entry of a function, where CPython can run a signal handler."""
    numbers = itertools.count()

    def raise_interrupt(_frame, event, _argument):
        if event == "call" and next(numbers) == call_number:
            raise KeyboardInterrupt

    gc.disable()  # A finalizer would swallow the exception.
    sys.settrace(raise_interrupt)
    try:
        return function()
    except KeyboardInterrupt:
        return None
    finally:
        sys.settrace(None)
        gc.enable()


def test_interrupted_next_skips_no_event_and_blocks_no_other_watch(client, executor, key):
    interrupt_count = 0
    with client.watch(key) as watch:
        for call_number in range(30):
            version = executor.submit(lambda: time.sleep(0.02) or client.put(key, b""))
            event = interrupt_at_call(call_number, lambda: next(watch))
            interrupt_count += event is None
            assert (event or next(watch)).entry.version == version.result()
    assert 1 < interrupt_count < 30
    with client.watch(key) as new_watch:
        assert client.put(key, b"") == next(new_watch).entry.version


@pytest.mark.parametrize("call_number", range(5))
def test_observer_reports_the_state_after_an_interrupted_next(client, executor, key, call_number):
    with client.acquire_lease(key) as lease, client.observe_leader(key) as observer:
        assert interrupt_at_call(call_number, lambda: next(observer)) is None
        assert executor.submit(next, observer).result(TIMEOUT_SECONDS).token == lease.token


@pytest.mark.parametrize("call_number", range(20))
def test_interrupted_lock_returns_its_handle_or_frees_the_key(client, key, call_number):
    if lease := interrupt_at_call(call_number, lambda: client.lock(key, ttl=3600)):
        lease.release()
    assert client.lock(key, timeout=TIMEOUT_SECONDS / 4).is_held()


def test_unread_watch_buffers_a_bounded_amount_and_skips_nothing(client, key):
    with client.watch(key) as watch:
        versions = [client.put(key, bytes(1 << 20)) for _ in range(10)]
        assert len(watch._stream._items) <= 6
        assert [next(watch).entry.version for _ in versions] == versions


def test_cursors_span_splits_and_other_clients(tmp_path):
    keys = [f"split/{index}" for index in range(40)]
    with (
        start_cluster(tmp_path) as cluster,
        epochkv.Client(cluster.endpoints) as writer,
        epochkv.Client(cluster.endpoints) as stale_client,
    ):
        first_cursor = stale_client.list_prefix("split/").cursor
        watch = writer.watch("split/", prefix=True)
        for key in keys[:20]:
            writer.put(key, b"")
        partition = cluster.locate_key(keys[0])["partition"]
        cluster.run_command("partition", "split", str(partition))
        wait_until(lambda: cluster.locate_key(keys[0])["partition"] != partition)
        for key in keys[20:]:
            writer.put(key, b"")
        wait_until(lambda: len(watch._stream._items) == len(keys))
        read_keys = [next(watch).entry.key for _ in range(5)]
        for cursor, expected_keys in ((watch.cursor, set(keys) - set(read_keys)), (first_cursor, set(keys))):
            with stale_client.watch("split/", prefix=True, cursor=cursor) as resumed:
                assert {next(resumed).entry.key for _ in expected_keys} == expected_keys

        url = f"http://{cluster.endpoints[0]}/v1/list"
        request = urllib.request.Request(url, b'{"prefix": "split/"}', {"Content-Type": "application/json"})
        with urllib.request.urlopen(request) as response:
            gateway_cursor = json.load(response)["cursor"]
        version = writer.put(keys[0], b"")
        assert next(writer.watch("split/", prefix=True, cursor=gateway_cursor)).entry.version == version
        with pytest.raises(epochkv.InvalidError):
            writer.watch("other/", prefix=True, cursor=gateway_cursor)
