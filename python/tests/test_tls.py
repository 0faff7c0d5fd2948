import shutil
import socket
import ssl
import subprocess
import sys
import time

import pytest

import epochkv
from cluster import BINARY, TIMEOUT_SECONDS, start_cluster, wait_until
from epochkv._native.connection import Connection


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


def test_connection_ends_with_the_certificate_of_its_node(tls_cluster, issue_identity, monkeypatch):
    closed_connections, close, get_time = [], Connection.close, time.time
    tls = epochkv.load_tls(issue_identity("worker", "--write", "a"))
    with epochkv.Client(tls_cluster.endpoints[0], tls=tls, endpoints_only=True) as client:
        client.get("a")
        monkeypatch.setattr(Connection, "close", lambda self: (closed_connections.append(self), close(self)))
        monkeypatch.setattr(time, "time", lambda: get_time() + 20 * 365 * 24 * 3600)
        deadline = time.monotonic() + 10
        while not closed_connections:
            assert time.monotonic() < deadline, "the connection is open 10 s after the certificate's expiry"
            client.get("a")
            time.sleep(0.1)


def test_node_must_have_the_dialed_name(tls_cluster, issue_identity, monkeypatch):
    get_addresses = socket.getaddrinfo
    monkeypatch.setattr(socket, "getaddrinfo", lambda _, port, **options: get_addresses("127.0.0.1", port, **options))
    tls, address = epochkv.load_tls(issue_identity("worker", "--write", "a")), tls_cluster.endpoints[0]
    with (
        epochkv.Client(address.replace("127.0.0.1", "node.test"), tls=tls, timeout=2) as client,
        pytest.raises(epochkv.PermissionDeniedError, match="Hostname mismatch"),
    ):
        client.get("a")


@pytest.mark.parametrize("mistake", ["no TLS", "plaintext cluster", "other authority"])
def test_wrong_tls_settings_end_a_call_without_a_timeout(cluster, tls_cluster, issue_identity, tmp_path, mistake):
    directory, endpoints = issue_identity("worker", "--write", "a"), tls_cluster.native_endpoints
    if mistake == "plaintext cluster":
        endpoints = cluster.native_endpoints
    elif mistake == "other authority":
        subprocess.run([BINARY, "certs", "create-ca", tmp_path / "other"], check=True, stdout=subprocess.DEVNULL)
        shutil.copy(tmp_path / "other/ca.crt", directory)
    cause = {"no TLS": "requires TLS", "plaintext cluster": "does not use TLS"}.get(mistake, "verify failed")
    with epochkv.Client(endpoints, tls=None if mistake == "no TLS" else epochkv.load_tls(directory)) as client:
        for call in (client.get, client.lock, client.watch):
            with pytest.raises(epochkv.PermissionDeniedError, match=cause):
                call("a")


FORK_DURING_HANDSHAKE = """
import os, ssl, sys, threading, time, epochkv

tls, do_handshake = epochkv.load_tls(sys.argv[2]), ssl.SSLObject.do_handshake
library_mutex, is_in_handshake = threading.Lock(), threading.Event()

def shake_hands_under_mutex(session):
    with library_mutex:
        is_in_handshake.set()
        time.sleep(0.2)
        do_handshake(session)

ssl.SSLObject.do_handshake = shake_hands_under_mutex
threading.Thread(target=epochkv.Client(sys.argv[1], tls=tls).get, args=["a"], daemon=True).start()
is_in_handshake.wait()
if os.fork() == 0:
    os._exit(library_mutex.locked())
sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
"""


def test_forked_child_inherits_no_lock_of_a_handshake(tls_cluster, issue_identity):
    arguments = [tls_cluster.endpoints[0], issue_identity("worker", "--write", "a")]
    subprocess.run([sys.executable, "-c", FORK_DURING_HANDSHAKE, *arguments], check=True, timeout=TIMEOUT_SECONDS)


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
