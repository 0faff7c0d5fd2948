import socket

import pytest

import epochkv


@pytest.mark.parametrize("later_hosts", [["127.0.0.1"], ["127.0.0.2", "127.0.0.1"]])
def test_client_follows_a_name_to_its_new_address(cluster, key, monkeypatch, later_hosts):
    hosts, get_addresses = ["127.0.0.2"], socket.getaddrinfo

    def resolve_name(host, port, **options):
        if host == "node.test" and "flags" not in options:
            return [address for name in hosts for address in get_addresses(name, port, **options)]
        return get_addresses(host, port, **options)

    monkeypatch.setattr(socket, "getaddrinfo", resolve_name)
    with epochkv.Client(f"node.test:{cluster.endpoints[0].split(':')[1]}") as client:
        with pytest.raises(epochkv.UnavailableError):
            client.with_timeout(0.5).get(key)
        hosts[:] = later_hosts
        assert client.get(key) is None
