import contextlib
import gc
import itertools
import threading
import time
import weakref

import pytest

import epochkv
from cluster import TIMEOUT_SECONDS, wait_until
from epochkv import Transaction
from epochkv.api import protocol_pb2 as protocol
from proxy import SlowProxy, drop_response, forward_attempt, reject_with

# No renewal falls within a test.
LONG_TTL = 3600


def test_lease_outlives_its_ttl_and_is_released(client, other_client, key):
    with client.acquire_lease(key, holder="a", ttl=2) as lease:
        assert not lease.wait_until_ended(2.5)
        with pytest.raises(epochkv.LeaseHeldError) as failure:
            other_client.acquire_lease(key)
        assert (failure.value.current.holder, failure.value.current.token) == ("a", lease.token)
    assert not lease.is_held()
    assert client.get(key) is None


def test_answers_about_a_held_lease_keep_the_handle(client, key):
    with client.watch(key) as watch:
        client.acquire_lease(key).release()
        with client.acquire_lease(key, ttl=LONG_TTL) as lease:
            client.put(key, b"a", token=lease.token)
            version = client.commit(Transaction().if_token(key, lease.token).put(key, b"b").get(key)).version
            for options in ({}, {"token": lease.token - 1}, {"token": lease.token, "if_version": 1}):
                with pytest.raises(epochkv.NotAppliedError):
                    client.put(key, b"c", **options)
            for transaction in (
                Transaction().put(key, b""),
                Transaction().if_token(key + "other", 1).if_token(key, lease.token),
            ):
                with pytest.raises(epochkv.NotAppliedError):
                    client.commit(transaction)
            assert not list(client.list_leases(key, holder="other"))
            assert client.revoke_leases("other", prefix=key) == 0
            assert client.delete_prefix(key).skipped_lease_count == len(list(client.list_leases(key))) == 1
            client.get_lease_history(key)
            assert client.list_prefix(key, keys_only=True).entries[0].token == client.get(key).token
            assert any(event.entry.version == version for event in watch)
            assert lease.is_held()


CALLS_THAT_SHOW_LOSS = {
    "get": lambda client, lease: client.get(lease.key),
    "put": lambda client, lease: client.put(lease.key, b""),
    "fenced_put": lambda client, lease: client.put(lease.key, b"", token=lease.token),
    "versioned_put": lambda client, lease: client.put(lease.key, b"", token=lease.token, if_version=lease.token),
    "delete": lambda client, lease: client.delete(lease.key, token=lease.token),
    "fenced_commit": lambda client, lease: client.commit(Transaction().if_token(lease.key, lease.token).get(lease.key)),
    "second_condition": lambda client, lease: client.commit(
        Transaction().if_version(lease.key, 1).if_token(lease.key, lease.token)
    ),
    "commit_get": lambda client, lease: client.commit(Transaction().get(lease.key)),
    "commit_put": lambda client, lease: client.commit(Transaction().put(lease.key, b"")),
    "acquire": lambda client, lease: client.acquire_lease(lease.key),
    "revoke": lambda client, lease: client.revoke_lease(lease.key),
    "observe": lambda client, lease: next(client.observe_leader(lease.key)),
    "list": lambda client, lease: client.list_prefix(lease.key),
    "list_leases": lambda client, lease: list(client.list_leases(lease.key)),
    "put_if_version": lambda client, lease: client.put(lease.key, b"", if_version=lease.token),
    "commit_if_version": lambda client, lease: client.commit(Transaction().if_version(lease.key, lease.token)),
    "two_tokens": lambda client, lease: client.commit(
        Transaction().if_token(lease.key + "other", 1).if_token(lease.key, lease.token)
    ),
    "history": lambda client, lease: client.get_lease_history(lease.key),
    "set_value": lambda _, lease: lease.set_value(b""),
}


def test_revoked_key_is_free_once_its_holder_releases_it(client, other_client, key):
    lease = client.acquire_lease(key, ttl=LONG_TTL)
    other_client.revoke_lease(key)
    with pytest.raises(epochkv.LeaseHeldError, match="is revoked"):
        other_client.acquire_lease(key)
    lease.release()
    assert other_client.acquire_lease(key).token > lease.token


@pytest.mark.parametrize(
    ("call_name", "state"), list(itertools.product(CALLS_THAT_SHOW_LOSS, ["reserved", "free", "taken"]))
)
def test_answer_that_shows_loss_ends_handle(client, other_client, key, call_name, state):
    lease = client.acquire_lease(key, ttl=LONG_TTL)
    other_client.revoke_lease(key, immediate=state != "reserved")
    if state == "taken":
        other_client.acquire_lease(key)
    assert lease.is_held()
    with contextlib.suppress(epochkv.NotAppliedError):
        CALLS_THAT_SHOW_LOSS[call_name](client, lease)
    assert not lease.is_held()


def test_bulk_calls_end_only_the_handles_whose_loss_they_show(client, other_client, key):
    revoked, own, kept = (client.acquire_lease(key + holder, holder=holder, ttl=LONG_TTL) for holder in "abc")
    other_client.revoke_lease(revoked.key)
    client.delete_prefix(key)
    assert [revoked.is_held(), own.is_held()] == [False, True]
    client.revoke_leases("b", prefix=key)
    assert [own.is_held(), kept.is_held()] == [False, True]


def test_watch_event_ends_handle(client, other_client, key):
    lease = client.acquire_lease(key, ttl=LONG_TTL)
    with client.cache_prefix(key):
        other_client.revoke_lease(key)
        assert lease.wait_until_ended(TIMEOUT_SECONDS)


def test_renewal_detects_revocation(client, other_client, key):
    lease = client.acquire_lease(key, ttl=3)
    other_client.revoke_lease(key)
    assert lease.wait_until_ended(TIMEOUT_SECONDS)
    with pytest.raises(epochkv.LeaseLostError) as failure:
        lease.check_held()
    assert "deadline" not in str(failure.value)


def test_with_block_reports_undetected_loss(client, other_client, key):
    with pytest.raises(epochkv.LeaseLostError), client.acquire_lease(key, ttl=LONG_TTL):
        other_client.revoke_lease(key)


def test_validity_counts_from_the_send(proxied_client, proxy, key):
    def delay_response(attempt):
        response = attempt.forward()
        time.sleep(0.5)
        return response

    proxy.faults = [delay_response]
    assert proxied_client.acquire_lease(key, ttl=20).get_remaining() < 19.3


def test_renewal_without_validity_ends_handle(proxied_client, proxy, key):
    lease = proxied_client.acquire_lease(key, ttl=LONG_TTL)
    proxy.faults = [reject_with(protocol.STATUS_OK, token=lease.token)]
    lease.set_value(b"")
    assert not lease.is_held()


def test_repeated_acquisition_of_ended_lease_returns_no_handle(client, proxied_client, proxy, key):
    def revoke_before_retry(attempt):
        client.revoke_lease(key)
        return attempt.forward()

    proxy.faults = [drop_response, revoke_before_retry]
    with pytest.raises(epochkv.LeaseLostError):
        proxied_client.acquire_lease(key)


def test_loss_is_signalled_without_any_answer(proxied_client, proxy, key):
    lease, lost = proxied_client.acquire_lease(key, ttl=1), threading.Event()
    proxy.default_fault = drop_response
    lease.add_loss_callback(lost.set)
    assert lost.wait(TIMEOUT_SECONDS)
    with pytest.raises(epochkv.LeaseLostError, match="deadline"):
        lease.set_value(b"")


@pytest.mark.parametrize("advanced_clock", [time.CLOCK_BOOTTIME, time.CLOCK_MONOTONIC_RAW])
def test_either_clock_ends_handle_permanently(client, key, monkeypatch, advanced_clock):
    lease, read_clock = client.acquire_lease(key, ttl=LONG_TTL), time.clock_gettime
    monkeypatch.setattr(time, "clock_gettime", lambda clock: read_clock(clock) + LONG_TTL * (clock == advanced_clock))
    assert not lease.is_held()
    monkeypatch.undo()
    assert not lease.is_held()


def test_suspend_runs_loss_callback(client, key, monkeypatch):
    lost, read_clock = threading.Event(), time.clock_gettime
    client.acquire_lease(key, ttl=LONG_TTL).add_loss_callback(lost.set)
    monkeypatch.setattr(
        time, "clock_gettime", lambda clock: read_clock(clock) + LONG_TTL * (clock == time.CLOCK_BOOTTIME)
    )
    assert lost.wait(TIMEOUT_SECONDS)


def test_renewal_passes_the_pause_of_other_calls(proxied_client, proxy, executor, key):
    lease = proxied_client.acquire_lease(key, ttl=2)
    proxy.default_fault = lambda attempt: (
        reject_with(protocol.STATUS_OVERLOADED, retry_after_ms=5000)
        if attempt.request.operation == protocol.OPERATION_GET
        else forward_attempt
    )(attempt)
    executor.submit(proxied_client.get, key)
    assert not lease.wait_until_ended(3)


def test_thousands_of_leases_share_threads(client, executor, key):
    leases = list(executor.map(lambda index: client.acquire_lease(f"{key}{index}", ttl=5), range(3000)))
    executor.shutdown()
    assert not leases[-1].wait_until_ended(5.5)
    assert threading.active_count() < 30
    for lease in leases:
        lease.check_held()
    assert len(client.list_prefix(key).entries) == len(leases)


def test_lock_times_out_or_waits_for_release(client, other_client, executor, key):
    with client.lock(key) as first_lease:
        waiter = executor.submit(other_client.lock, key)
        with pytest.raises(epochkv.UnavailableError):
            other_client.lock(key, timeout=0.3)
        assert not waiter.done()
    with waiter.result(TIMEOUT_SECONDS) as second_lease:
        assert second_lease.token > first_lease.token


def test_election(client, other_client, key):
    with other_client.observe_leader(key) as leaders:
        assert next(leaders) is None
        with client.campaign(key, b"first", holder="a") as leadership:
            assert next(leaders).value == b"first"
            leadership.set_value(b"second")
            assert next(leaders).value == b"second"
            assert other_client.get_leader(key).holder == "a"
        assert next(leaders) is None
    assert other_client.get_leader(key) is None


def test_close_ends_handles_waiters_and_watches(client, executor, key):
    lease = client.lock(key)
    calls = [executor.submit(client.lock, key), executor.submit(next, client.watch(key + "other"))]
    client.get(key)
    client.close()
    assert not lease.is_held()
    assert all(isinstance(call.exception(TIMEOUT_SECONDS), epochkv.ClosedError) for call in calls)


@pytest.mark.parametrize("is_transaction", [False, True])
def test_handle_ends_before_its_own_delete_is_sent(proxied_client, proxy, key, is_transaction):
    def record_validity(attempt):
        validities.append(lease.is_held())
        return attempt.forward()

    lease, validities = proxied_client.acquire_lease(key, ttl=LONG_TTL), []
    proxy.faults.append(record_validity)
    if is_transaction:
        proxied_client.commit(Transaction().if_token(key, lease.token).delete(key))
    else:
        proxied_client.delete(key, token=lease.token)
    assert validities == [False]


def test_replayed_delete_ends_only_a_lost_handle(client, other_client, key):
    with pytest.raises(epochkv.NotFoundError):
        client.delete(key, idempotency_key="first")
    lease = client.acquire_lease(key, ttl=LONG_TTL)
    with pytest.raises(epochkv.NotFoundError):
        client.delete(key, idempotency_key="first")
    assert lease.is_held()
    other_client.revoke_lease(key)
    with pytest.raises(epochkv.NotFoundError):
        client.delete(key, idempotency_key="second")
    assert not lease.is_held()


def test_replayed_absence_ends_only_a_lost_handle(client, other_client, key):
    transaction = Transaction().if_absent(key).put(key + "state", b"")
    client.commit(transaction, idempotency_key="first")
    lease = client.acquire_lease(key, ttl=LONG_TTL)
    client.commit(transaction, idempotency_key="first")
    assert lease.is_held()
    other_client.revoke_lease(key)
    client.commit(transaction, idempotency_key="second")
    assert not lease.is_held()


def test_released_handles_are_freed_before_their_ttl(client, key):
    handles = weakref.WeakSet()
    for _ in range(20):
        with client.acquire_lease(key, ttl=3600) as lease:
            handles.add(lease)
    gc.collect()
    assert len(handles) <= 2


def test_revoke_leases_ends_read_locks_beyond_one_page(client, other_client, key, monkeypatch):
    monkeypatch.setattr("epochkv.aio._listing._FIRST_ROUND_RECORD_COUNT", 1)
    leases = [client.acquire_lease(key + "shared", holder="dead", shared=True, ttl=3600) for _ in range(30)]
    leases += [client.acquire_lease(key + name, holder="dead", ttl=3600) for name in ("a", "z")]
    with other_client.acquire_lease(key + "shared", holder="other", shared=True):
        assert client.revoke_leases("dead", prefix=key, immediate=True) == len(leases)
        assert not any(lease.is_held() for lease in leases)
    assert client.get(key + "shared") is None


def test_large_reads_on_a_slow_link_end_no_lease(cluster, client, executor, key):
    for index in range(16):
        client.put(f"{key}{index}", bytes(1 << 20))
    cluster.move_owner_first(key)
    with (
        contextlib.closing(SlowProxy(cluster.endpoints[0])) as proxy,
        epochkv.Client(proxy.address, endpoints_only=True, timeout=TIMEOUT_SECONDS) as reader,
    ):
        lease = reader.acquire_lease(key, ttl=3)
        for index in range(16):
            executor.submit(reader.get, f"{key}{index}")
        assert not lease.wait_until_ended(10)


def test_resent_renewal_counts_from_its_own_attempt(proxied_client, proxy, key):
    lease = proxied_client.acquire_lease(key, ttl=20)
    proxy.attempts.clear()
    proxy.default_fault = lambda attempt: attempt.forward() if attempt.time > proxy.attempts[0].time + 2 else None
    wait_until(lambda: proxy.attempts and time.monotonic() + lease.get_remaining() > proxy.attempts[0].time + 20)
    assert proxy.attempts[-1].request.sequence != proxy.attempts[0].request.sequence
