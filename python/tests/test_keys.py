import importlib.resources

import pytest

import epochkv
from cluster import start_cluster


def test_conditional_writes(client, key):
    assert client.get(key) is None
    version = client.put(key, b"a", if_absent=True)
    with pytest.raises(epochkv.ConditionFailedError) as failure:
        client.put(key, b"b", if_absent=True)
    assert failure.value.current.version == version
    with pytest.raises(epochkv.ConditionFailedError):
        client.delete(key, if_version=version + 1)
    assert client.get(key) == epochkv.Entry(key, b"a", version)
    assert client.delete(key, if_version=version) > version
    with pytest.raises(epochkv.NotFoundError):
        client.delete(key)


def test_longest_binary_key(client, key):
    key = key.ljust(4096, "\udcff")
    client.put(key, b"\0")
    assert client.get(key).key == key
    with pytest.raises(epochkv.ConditionFailedError):
        client.put(key, b"", if_absent=True)


@pytest.mark.parametrize("options", [{"token": 0}, {"if_version": 0}, {"idempotency_key": ""}])
def test_empty_modifier_is_rejected(client, key, options):
    with pytest.raises(epochkv.InvalidError):
        client.put(key, b"a", **options)
    assert client.get(key) is None


@pytest.mark.parametrize("byte_count", [2 << 20, 6 << 20])
def test_large_value_is_rejected(client, key, byte_count):
    with pytest.raises(epochkv.TooLargeError):
        client.put(key, bytes(byte_count))


@pytest.mark.parametrize("endpoints", ["", [], "127.0.0.1", "127.0.0.1:72936", "http://127.0.0.1:1"])
def test_malformed_endpoints_are_rejected(endpoints):
    with pytest.raises(epochkv.InvalidError):
        epochkv.Client(endpoints)


def test_transaction(client, key):
    result = client.commit(epochkv.Transaction().if_absent(key).put(key, b"a").get(key).get(key + "b"))
    assert [(entry.value, entry.version) for entry in result.results[1:]] == [(b"a", result.version), (b"", 0)]
    with pytest.raises(epochkv.ConditionFailedError) as failure:
        client.commit(epochkv.Transaction().if_version(key, result.version).if_absent(key).delete(key))
    assert failure.value.failed_condition == 1
    assert client.get(key).value == b"a"


def test_list_reads_every_page(client, key):
    expected_keys = [f"{key}{index}" for index in range(7)]
    for entry_key in expected_keys:
        client.put(entry_key, bytes(1 << 20))
    assert [entry.key for entry in client.list_prefix(key).entries] == expected_keys


def test_mutual_tls(tmp_path, key):
    with start_cluster(tmp_path, "--tls") as cluster:
        tls = epochkv.load_tls(tmp_path / "data/tls/admin")
        with epochkv.Client(cluster.endpoints, tls=tls) as client, client.lock(key) as lease:
            assert client.get(key).token == lease.token
        with epochkv.Client(cluster.endpoints, timeout=0.3) as client, pytest.raises(epochkv.UnavailableError):
            client.get(key)


@pytest.mark.parametrize("name", ["py.typed", "api/service.proto", "api/protocol.proto"])
def test_package_includes_file(name):
    assert importlib.resources.files(epochkv).joinpath(name).is_file()


def test_transaction_rejects_a_release_without_a_token(key):
    with pytest.raises(epochkv.InvalidError):
        epochkv.Transaction().release(key, None)
