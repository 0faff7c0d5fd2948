import threading

import pytest

import epochkv
from cluster import TIMEOUT_SECONDS, wait_until
from epochkv import Transaction
from epochkv.api import protocol_pb2 as protocol
from proxy import reject_with


def test_session_keeps_its_keys_until_it_is_closed(client, other_client, key):
    with client.open_session(key + "session", ttl=2) as session:
        lease = client.lock("a" + key[1:-1], ttl=1, session=session)
        client.put(key + "plain", b"", session=session)
        client.commit(Transaction().put(key + "other", b"", session=session))
        assert not lease.wait_until_ended(2.5)
        assert lease.get_remaining() <= 2
        assert other_client.get(lease.key).session_key == session.key
        assert [entry.key for entry in client.list_attached(session.key, key)] == [key + "other", key + "plain"]
        assert [info.entry.key for info in client.list_leases(key, sessions_only=True)] == [session.key]
    assert not lease.is_held()
    wait_until(lambda: not other_client.get(lease.key) and not other_client.list_prefix(key).entries)
    for call in (lambda: client.put(key, b"", session=session), lambda: client.lock(key, session=session)):
        with pytest.raises(epochkv.LeaseLostError):
            call()


def test_revoked_session_ends_its_handles_and_waiters(client, other_client, executor, key):
    session, losses = client.open_session(key + "session", ttl=2), []
    client.acquire_lease(key + "a", session=session).add_loss_callback(lambda: losses.append("a"))
    with other_client.lock(key + "b"):
        waiter = executor.submit(client.lock, key + "b", session=session)
        other_client.revoke_lease(session.key)
        assert isinstance(waiter.exception(TIMEOUT_SECONDS), epochkv.LeaseLostError)
    wait_until(lambda: losses == ["a"])


def test_lease_attaches_only_to_a_session_of_its_client(client, other_client, key):
    for session in (client.acquire_lease(key + "lease"), other_client.open_session(key + "session"), "name"):
        with pytest.raises(epochkv.InvalidError):
            client.acquire_lease(key, session=session)


def test_failed_release_in_a_session_is_repeated(client, proxied_client, proxy, key):
    session = proxied_client.open_session(key + "session", ttl=3600)
    lease = proxied_client.acquire_lease(key, session=session)
    proxy.faults = [reject_with(protocol.STATUS_PERMISSION_DENIED)] * 2
    with pytest.raises(epochkv.PermissionDeniedError):
        lease.release()
    wait_until(lambda: client.get(key) is None)


def test_transfer_passes_the_lease_and_its_value(client, other_client, executor, key):
    with pytest.raises(epochkv.NotFoundError):
        other_client.claim(key, holder="b")
    lease = client.acquire_lease(key, value=b"state")
    with pytest.raises(epochkv.UnavailableError):
        other_client.claim(key, holder="b", timeout=2)
    with pytest.raises(epochkv.InvalidError):
        lease.transfer("")
    claim = executor.submit(other_client.claim, key, holder="b")
    lease.transfer("b")
    assert not lease.is_held()
    with claim.result(TIMEOUT_SECONDS) as successor:
        entry = client.get(key)
        assert (entry.value, entry.holder, entry.token) == (b"state", "b", successor.token)
        assert successor.token > lease.token


@pytest.mark.parametrize(("options", "next_options"), [({"permits": 2}, {"permits": 2}), ({"shared": True}, {})])
def test_holders_share_a_key(client, other_client, executor, key, options, next_options):
    holders = [client.lock(key, ttl=2, **options) for _ in range(2)]
    with pytest.raises(epochkv.LeaseHeldError):
        client.acquire_lease(key, **next_options)
    waiter = executor.submit(other_client.lock, key, **next_options)
    assert client.get(key).holder_count == client.list_prefix(key).entries[0].holder_count == 2
    client.get_lease_history(key)
    assert not holders[0].wait_until_ended(2.5)
    assert not waiter.done()
    holders[0].release()
    assert holders[1].is_held()
    holders[1].release()
    assert waiter.result(TIMEOUT_SECONDS).token > holders[1].token


@pytest.mark.parametrize("options", [{"permits": 0}, {"permits": -1}, {"permits": 2, "shared": True}])
def test_invalid_sharing_is_rejected(client, key, options):
    with pytest.raises(epochkv.InvalidError):
        client.lock(key, **options)


def test_transaction_moves_between_leases(client, key):
    download = client.acquire_lease(key + "download")
    result = client.commit(Transaction().release(download.key, download.token).acquire(key + "convert", ttl=2))
    assert not download.is_held()
    convert = client.resume_lease(key + "convert", result.results[1].token)
    assert not convert.wait_until_ended(2.5)
    with pytest.raises(epochkv.LeaseHeldError):
        client.commit(Transaction().put(key, b"").acquire(convert.key))
    client.commit(Transaction().transfer(convert.key, convert.token, "b"))
    assert not convert.is_held()
    assert client.claim(convert.key, holder="b").token > convert.token
    with pytest.raises(epochkv.LeaseLostError):
        client.resume_lease(convert.key, convert.token)


SESSION_WRITES = {
    "put": lambda client, key, session, name: client.put(key, b"", session=session, idempotency_key=name),
    "commit": lambda client, key, session, name: (
        client.commit(Transaction().put(key, b"", session=session), idempotency_key=name).version
    ),
}


@pytest.mark.parametrize("write_name", SESSION_WRITES)
def test_write_in_an_ended_session_only_repeats_its_outcome(client, key, write_name):
    write = SESSION_WRITES[write_name]
    with client.open_session(key + "session") as session:
        version = write(client, key, session, "first")
    live_version = client.put(key, b"live")
    assert write(client, key, session, "first") == version
    for name in "second", None:
        with pytest.raises(epochkv.LeaseLostError):
            write(client, key, session, name)
    assert client.get(key).version == live_version
    with client.open_session(key + "session") as session:
        assert write(client, key, session, "second") > live_version


def test_unfinished_write_never_applies_after_its_repetition_has_failed(proxied_client, proxy, executor, key):
    session = proxied_client.open_session(key + "session", ttl=3600)
    write, has_arrived, is_denied = SESSION_WRITES["put"], threading.Event(), threading.Event()

    def delay_put(attempt):
        if attempt.request.operation == protocol.OPERATION_PUT:
            has_arrived.set()
            is_denied.wait(TIMEOUT_SECONDS)
        return attempt.forward()

    proxy.default_fault = delay_put
    unfinished = executor.submit(write, proxied_client, key, session, "once")
    assert has_arrived.wait(TIMEOUT_SECONDS)
    session.close()
    with pytest.raises(epochkv.LeaseLostError):
        write(proxied_client, key, session, "once")
    is_denied.set()
    assert isinstance(unfinished.exception(), epochkv.NotAppliedError | epochkv.OutcomeUnknownError)


@pytest.mark.parametrize(
    "give_up", [epochkv.Lease.release, lambda lease: lease.transfer("successor"), lambda lease: lease.__exit__(None)]
)
def test_release_ends_every_handle_of_its_lease(client, key, give_up):
    with client.open_session(key + "session") as session:
        lease = client.lock(key, session=session)
        resumed = client.resume_lease(key, lease.token, session=session)
        give_up(lease)
        assert not resumed.is_held()


def test_closed_session_ends_the_leases_of_its_second_handle(client, key):
    async def close_session(asyncio_client):
        session = await asyncio_client.open_session(key + "session", ttl=600)
        lease = await asyncio_client.lock(key, session=await asyncio_client.resume_lease(session.key, session.token))
        await session.close()
        return lease.is_held()

    assert not client._run(close_session)


def test_resume_lease_rejects_another_session_with_the_same_token(client, key):
    with client.open_session(key + "session") as session, client.open_session(key + "other") as other_session:
        lease = client.lock(key, session=session)
        # Tokens are versions of their partitions, so those of two sessions can be equal.
        own_token, other_session._lease.token = other_session.token, session.token
        with pytest.raises(epochkv.InvalidError):
            client.resume_lease(key, lease.token, session=other_session)
        other_session._lease.token = own_token


def test_interrupted_resume_lease_leaves_the_lease(client, key, monkeypatch):
    token = client.commit(Transaction().acquire(key, ttl=600)).results[0].token
    loop = client._get_core().loop
    run = loop.run

    def run_until_late_interrupt(start, discard):
        result = run(start)
        loop.call_soon(lambda: discard(result))
        raise KeyboardInterrupt

    monkeypatch.setattr(loop, "run", run_until_late_interrupt)
    with pytest.raises(KeyboardInterrupt):
        client.resume_lease(key, token)
    monkeypatch.undo()
    assert client.get(key).token == token  # It would wait for a release of its key.
    assert key.encode() not in client._get_core().client._caller.handles.leases


@pytest.mark.parametrize(
    "call",
    [
        lambda client: Transaction().release("key", None),
        lambda client: Transaction().transfer("key", None, "successor"),
        lambda client: Transaction().transfer("key", 1, None),
        lambda client: Transaction().if_version("key", None),
        lambda client: Transaction().if_token("key", None),
        lambda client: Transaction().if_fence("key", "lease", None),
        lambda client: Transaction().put("key", None),
        lambda client: client.resume_lease("key", None),
        lambda client: client.revoke_leases(None),
    ],
)
def test_required_argument_must_not_be_none(client, call):
    with pytest.raises(epochkv.InvalidError, match="must not be None"):
        call(client)
