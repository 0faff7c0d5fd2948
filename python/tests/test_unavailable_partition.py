import asyncio
import contextlib
import time

import epochkv
from cluster import pause_process, start_cluster
from proxy import Proxy

TTL_SECONDS = 8
ROUND_TRIP_SECONDS = 0.8
BUSY_LEASE_COUNT = 20_000


def list_members(cluster, key):
    """Returns the nodes that store key, the owner first."""
    nodes_by_name = {node["id"]: node for node in cluster.nodes}
    return [nodes_by_name[name] for name in cluster.locate_key(key)["members"]]


def find_key_outside(cluster, paused_nodes):
    """Returns a key whose owner and at least one replica are not among paused_nodes."""
    for key in (f"healthy{index}" for index in range(100)):
        owner, *replicas = list_members(cluster, key)
        if owner not in paused_nodes and any(replica not in paused_nodes for replica in replicas):
            return key
    raise AssertionError(f"every key depends on paused_nodes {paused_nodes}")


def delay_response(attempt):
    response = attempt.forward()
    time.sleep(ROUND_TRIP_SECONDS)
    return response


def acquire_leases(client, keys):
    """Runs on the event loop behind the blocking client. Each lease's renewal is due within the outage."""
    core = client._core
    for start in range(0, len(keys), 500):
        calls = [core.client.acquire_lease(key, ttl=7 * TTL_SECONDS) for key in keys[start : start + 500]]
        core.loop.run(lambda calls=calls: asyncio.gather(*calls))


def test_unavailable_partition_ends_no_other_lease(tmp_path):
    """One client has a long round trip, and the other has many leases in the unavailable partition."""
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(start_cluster(tmp_path, "--nodes", "4", "--racks", "4"))
        owner, *replicas = list_members(cluster, "unavailable")
        healthy_tag = f"{{{find_key_outside(cluster, replicas)}}}"
        proxy = stack.enter_context(contextlib.closing(Proxy(owner["http_address"])))
        distant_client = stack.enter_context(epochkv.Client(proxy.address, endpoints_only=True))
        busy_client = stack.enter_context(epochkv.Client(cluster.endpoints))

        busy_keys = [f"{{unavailable}}/{index}" for index in range(BUSY_LEASE_COUNT)]
        acquire_leases(busy_client, busy_keys)
        leases = [
            client.acquire_lease(f"{tag}{id(client)}", ttl=TTL_SECONDS)
            for tag in (healthy_tag, "{unavailable}")
            for client in (distant_client, busy_client)
        ]
        proxy.default_fault = delay_response
        for replica in replicas:
            stack.enter_context(pause_process(replica["pid"]))
        time.sleep(2 * TTL_SECONDS)
        assert [lease.is_held() for lease in leases] == [True, True, False, False]
