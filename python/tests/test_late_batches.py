import contextlib
import json
import subprocess
import time

import grpc

import epochkv
from cluster import BINARY, Cluster, pause_process, start_cluster
from epochkv._clock import read_clocks
from known_issues import KnownIssueError, expected_failure
from proxy import Proxy

TTL_SECONDS = 8
# This is above a sixteenth of the TTL, and below the timeout of a batch, which is a quarter.
ROUND_TRIP_SECONDS = 0.8


class DelayedBatchProxy(Proxy):
    """Forwards BatchRenew with the caller's timeout, and delays its response by ROUND_TRIP_SECONDS."""

    def service(self, details: grpc.HandlerCallDetails) -> grpc.RpcMethodHandler:
        if not details.method.endswith("/BatchRenew"):
            return super().service(details)

        def delay_response(request: bytes, context: grpc.ServicerContext) -> bytes:
            response = self._channel.unary_unary(details.method)(request, timeout=context.time_remaining())
            time.sleep(ROUND_TRIP_SECONDS)
            return response

        return grpc.unary_unary_rpc_method_handler(delay_response)


def list_members(cluster: Cluster, key: str) -> list[dict]:
    """Returns the nodes that store key, the owner first."""
    command = [BINARY, "partition", "locate", key, "-o", "json", "--endpoints", cluster._native_endpoints]
    nodes_by_name = {node["id"]: node for node in cluster.nodes}
    return [nodes_by_name[name] for name in json.loads(subprocess.check_output(command))["members"]]


def find_key_outside(cluster: Cluster, paused_nodes: list[dict]) -> str:
    """Returns a key whose owner and at least one replica are not among paused_nodes."""
    for key in (f"healthy{index}" for index in range(100)):
        owner, *replicas = list_members(cluster, key)
        if owner not in paused_nodes and any(replica not in paused_nodes for replica in replicas):
            return key
    raise AssertionError(f"every key depends on paused_nodes {paused_nodes}")


@expected_failure()
def test_unavailable_partition_ends_no_other_lease_with_a_long_round_trip(tmp_path, monkeypatch):
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(start_cluster(tmp_path, "--nodes", "4", "--racks", "4"))
        owner, *replicas = list_members(cluster, "unavailable")
        healthy_key = find_key_outside(cluster, replicas)
        proxy = stack.enter_context(contextlib.closing(DelayedBatchProxy(owner["http_address"])))
        client = stack.enter_context(epochkv.Client(proxy.address))
        observer = stack.enter_context(epochkv.Client(owner["http_address"]))

        # Renewals that are scheduled from one send_time share a batch.
        with monkeypatch.context() as patch:
            patch.setattr(client._renewer, "_schedule_renewal", lambda *_: None)
            leases = [client.acquire_lease(key, ttl=TTL_SECONDS) for key in (healthy_key, "unavailable")]
        for replica in replicas:
            stack.enter_context(pause_process(replica["pid"]))
        send_time = read_clocks()
        for lease in leases:
            client._renewer._schedule_renewal(lease, send_time)

        time.sleep(TTL_SECONDS)
        healthy_lease, unavailable_lease = leases
        assert not unavailable_lease.is_held()
        entry = observer.get(healthy_key)
        assert entry.version > entry.token == healthy_lease.token
        is_held = healthy_lease.is_held()
    if not is_held:
        raise KnownIssueError(f"the handle of {healthy_key!r} has ended, although the cluster has renewed its lease")
