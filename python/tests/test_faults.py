import itertools
import subprocess
import sys
import time
from pathlib import Path

import pytest

import epochkv
from cluster import TIMEOUT_SECONDS, kill_process, pause_process, start_cluster, start_process, wait_until

INCREMENT_COUNT = 200


@pytest.mark.parametrize("inject_fault", [pause_process, kill_process])
def test_clients_survive_fault_of_endpoint_and_owner(tmp_path, executor, key, inject_fault):
    counter_key, versions = key + "counter", []

    def increment_counter():
        for _ in range(INCREMENT_COUNT):
            entry = writer.get(counter_key)
            versions.append(writer.put(counter_key, entry.value + b"+", if_version=entry.version))

    with start_cluster(tmp_path) as cluster:
        process_id = cluster.move_owner_first(key)
        writer, holder, waiter, watcher = (epochkv.Client(cluster.endpoints) for _ in range(4))
        with writer, holder, waiter, watcher:
            writer.put(counter_key, b"")
            lease = holder.lock(key, ttl=6)
            next_lease = executor.submit(waiter.lock, key, ttl=6)
            cache = watcher.cache_prefix(counter_key)
            events = executor.submit(list, itertools.islice(watcher.watch(counter_key), INCREMENT_COUNT))
            increments = executor.submit(increment_counter)
            wait_until(lambda: versions)
            with inject_fault(process_id):
                assert len(versions) < INCREMENT_COUNT
                assert not lease.wait_until_ended(lease.ttl + 0.5)
                increments.result(TIMEOUT_SECONDS)
                assert [event.entry.version for event in events.result(TIMEOUT_SECONDS)] == versions
                assert cache.wait_until(
                    lambda entries: len(entries[counter_key].value) == INCREMENT_COUNT, TIMEOUT_SECONDS
                )
                assert writer.get(key).token == lease.token
                assert not next_lease.done()
                lease.release()
                assert next_lease.result(TIMEOUT_SECONDS).token > lease.token


def test_idle_watch_leaves_paused_endpoint(tmp_path, executor, key):
    with start_cluster(tmp_path) as cluster, epochkv.Client(cluster.endpoints) as watcher:
        process_id = cluster.move_owner_first(key)
        event = executor.submit(next, watcher.watch(key))
        time.sleep(7)  # This exceeds one long poll.
        with pause_process(process_id), epochkv.Client(cluster.endpoints[1:]) as writer:
            version = writer.put(key, b"")
            assert event.result(TIMEOUT_SECONDS / 2).entry.version == version


def test_paused_holder_detects_loss_and_is_fenced(cluster, client, key):
    command = [sys.executable, Path(__file__).with_name("paused_holder.py"), ",".join(cluster.endpoints), key]
    with start_process(*command, stdin=subprocess.PIPE) as holder:
        assert holder.stdout.readline() == "True\n"
        with pause_process(holder.pid):
            lease = client.lock(key, timeout=TIMEOUT_SECONDS)
            print(file=holder.stdin, flush=True)
        assert holder.stdout.read() == "False\nnot applied\n"
    assert lease.is_held()
    assert client.get(key + "output") is None
