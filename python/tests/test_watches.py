import pytest

import epochkv
from cluster import TIMEOUT_SECONDS
from epochkv.api.service_pb2 import Failure
from proxy import forward_call, reject_call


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
    proxy.default_fault = lambda _, context: reject_call(context, Failure.UNAVAILABLE)
    with epochkv.Client(proxy.address, timeout=0.2) as client, pytest.raises(epochkv.UnavailableError):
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
    def lose_history(_forward, context):
        client.commit(epochkv.Transaction().delete(key + "a").put(key + "b", b""))
        reject_call(context, Failure.HISTORY_LOST)

    client.put(key + "a", b"")
    proxy.faults = [forward_call, lose_history]
    with proxied_client.cache_prefix(key) as cache:
        assert cache.wait_until(lambda entries: set(entries) == {key + "b"}, TIMEOUT_SECONDS)
        client.delete(key + "b")
        assert cache.wait_until(lambda entries: not entries, TIMEOUT_SECONDS)


def interrupt_decoding(stream, monkeypatch):
    def raise_interrupt(_entry):
        raise KeyboardInterrupt

    with monkeypatch.context() as patch:
        patch.setattr("epochkv._watch.decode_entry", raise_interrupt)
        with pytest.raises(KeyboardInterrupt):
            next(stream)


def test_watch_skips_no_event_after_interrupted_decoding(client, key, monkeypatch):
    with client.watch(key) as watch:
        client.put(key, b"a")
        interrupt_decoding(watch, monkeypatch)
        client.put(key, b"b")
        assert next(watch).entry.value == b"a"
        assert next(watch).entry.value == b"b"


def test_observer_reports_the_state_after_interrupted_decoding(client, executor, key, monkeypatch):
    with client.acquire_lease(key) as lease, client.observe_leader(key) as observer:
        interrupt_decoding(observer, monkeypatch)
        assert executor.submit(next, observer).result(TIMEOUT_SECONDS).token == lease.token
