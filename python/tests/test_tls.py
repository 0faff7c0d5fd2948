import shutil
import socket
import ssl
import subprocess
import time

import pytest

import epochkv
from cluster import BINARY, start_cluster, wait_until
from known_issues import KnownIssueError, expected_failure


@pytest.fixture(scope="module")
def tls_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("tls")


@pytest.fixture(scope="module")
def tls_cluster(tls_directory):
    with start_cluster(tls_directory, "--tls") as cluster:
        yield cluster


@pytest.fixture
def issue_identity(tls_cluster, tls_directory, tmp_path):
    def replace_files(name, *flags):
        command = [BINARY, "certs", "issue", tmp_path / "new", "--name", name, "--role", "client", *flags]
        subprocess.run([*command, "--ca-dir", tls_directory / "data/tls/ca"], check=True, stdout=subprocess.DEVNULL)
        shutil.copytree(tmp_path / "new", tmp_path / "identity", dirs_exist_ok=True)
        shutil.rmtree(tmp_path / "new")
        return tmp_path / "identity"

    return replace_files


@pytest.mark.parametrize("endpoints_only", [False, True])
def test_renewed_certificate_keeps_leases_and_brings_its_rights(tls_cluster, issue_identity, endpoints_only, key):
    tls = epochkv.load_tls(issue_identity("worker", "--write", key))
    with epochkv.Client(tls_cluster.endpoints, tls=tls, endpoints_only=endpoints_only) as client:
        lease, watch = client.lock(key, ttl=3), client.watch(key + "watched")
        for call in (lambda: client.put("other" + key, b""), lambda: client.watch("other" + key)):
            with pytest.raises(epochkv.PermissionDeniedError):
                call()

        def can_write():
            try:
                return client.put("other" + key, b"")
            except epochkv.PermissionDeniedError:
                return False

        issue_identity("worker", "--write", key, "--write", "other")
        wait_until(can_write)
        assert lease.is_held()
        assert client.put(key + "watched", b"") == next(watch).entry.version


@pytest.mark.parametrize("change", ["name", "key", "removal", "expiry"])
def test_unusable_files_leave_the_previous_certificate(issue_identity, monkeypatch, change):
    monkeypatch.setattr("epochkv._tls._RELOAD_INTERVAL_SECONDS", 0)
    directory = issue_identity("worker", "--write", "a")
    tls, previous_key = epochkv.load_tls(directory), (directory / "tls.key").read_bytes()
    context = tls.get_context()
    issue_identity(
        "other" if change == "name" else "worker", "--write", "a", "--valid-for", "1s" if change == "expiry" else "1h"
    )
    if change == "key":
        (directory / "tls.key").write_bytes(previous_key)
    elif change == "removal":
        (directory / "ca.crt").unlink()
    elif change == "expiry":
        time.sleep(2)
    assert tls.get_context() is context
    issue_identity("worker", "--write", "a")
    assert tls.get_context() is not context


def test_node_must_have_the_dialed_name(tls_cluster, issue_identity, monkeypatch):
    get_addresses = socket.getaddrinfo
    monkeypatch.setattr(socket, "getaddrinfo", lambda _, port, **options: get_addresses("127.0.0.1", port, **options))
    tls, address = epochkv.load_tls(issue_identity("worker", "--write", "a")), tls_cluster.endpoints[0]
    with (
        epochkv.Client(address.replace("127.0.0.1", "node.test"), tls=tls, timeout=2) as client,
        pytest.raises(epochkv.UnavailableError, match="Hostname mismatch"),
    ):
        client.get("a")


@expected_failure()
def test_call_without_a_certificate_fails_before_its_timeout(tls_cluster):
    with (
        epochkv.Client(tls_cluster.native_endpoints, timeout=1) as client,
        pytest.raises(epochkv.Error, match="requires TLS") as failure,
    ):
        client.get("a")
    if "no outcome within" in str(failure.value):
        raise KnownIssueError(f"the error is {failure.value!r}, expected one before the timeout")


@pytest.mark.parametrize("roles", [[], ["epochkv:admin"], ["epochkv:member?read=a"], ["epochkv:member"] * 2])
def test_server_must_be_a_member(roles):
    epochkv._tls.check_server_role({"subjectAltName": [("URI", "epochkv://example.com/member")]})
    with pytest.raises(ssl.SSLCertVerificationError):
        epochkv._tls.check_server_role({"subjectAltName": [("URI", role) for role in roles]})


def test_host_name_with_a_final_dot_works_with_tls(tls_cluster, tls_directory, monkeypatch):
    get_addresses = socket.getaddrinfo
    monkeypatch.setattr(socket, "getaddrinfo", lambda _, port, **flags: get_addresses("127.0.0.1", port, **flags))
    address = tls_cluster.endpoints[0].replace("127.0.0.1", "localhost.")
    with epochkv.Client(address, tls=epochkv.load_tls(tls_directory / "data/tls/admin")) as client:
        assert client.get("absent") is None
