"""Measures one process against a running cluster: its rate, its latency, and the CPU time of client and servers.

Each worker holds a lease. It reads the lease, or renews it with a new value, and checks each answer.
"""

import argparse
import asyncio
import json
import random
import statistics
import time
import uuid
from pathlib import Path

import epochkv
from epochkv import aio

READ_SHARE = 0.77
VALUE_BYTES = 128
WARMUP_SECONDS = 1.0


def read_cpu_time(process_ids: list[int]) -> float:
    """Returns the seconds for which the threads of the processes have run."""
    paths = [path for pid in process_ids for path in Path(f"/proc/{pid}/task").glob("*/schedstat")]
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


class Load:
    def __init__(self, client: aio.Client, arguments: argparse.Namespace) -> None:
        self.latencies: list[float] = []
        self._client = client
        self._arguments = arguments

    async def run_worker(self, lease: aio.Lease) -> None:
        value, rate = b"", self._arguments.rate / self._arguments.workers
        next_time = time.perf_counter()
        while True:
            if rate:
                next_time += random.expovariate(rate)
                await asyncio.sleep(next_time - time.perf_counter())
            start_time = time.perf_counter()
            if random.random() < READ_SHARE:
                entry = await self._client.get(lease.key)
                if entry is None or entry.value != value or entry.token != lease.token:
                    raise RuntimeError(f"read {entry}, expected value {value!r} and token {lease.token}")
            else:
                await lease.set_value(value := random.randbytes(VALUE_BYTES))
            self.latencies.append(time.perf_counter() - start_time)


async def measure_load(arguments: argparse.Namespace) -> None:
    manifest = json.loads(arguments.manifest.read_text())
    process_ids = [process["pid"] for process in manifest["processes"]]
    tls = epochkv.load_tls(arguments.tls_dir) if arguments.tls_dir else None
    async with aio.Client(manifest["endpoints"], tls=tls) as client, asyncio.TaskGroup() as group:
        prefix, load = f"benchmark/{uuid.uuid4().hex}/", Load(client, arguments)
        keys = [f"{prefix}{index}" for index in range(arguments.workers + arguments.idle_leases)]
        leases = await asyncio.gather(*map(client.acquire_lease, keys))
        workers = [group.create_task(load.run_worker(lease)) for lease in leases[: arguments.workers]]
        await asyncio.sleep(WARMUP_SECONDS)
        load.latencies.clear()
        start = time.perf_counter(), time.process_time(), read_cpu_time(process_ids)
        await asyncio.sleep(arguments.duration)
        end = time.perf_counter(), time.process_time(), read_cpu_time(process_ids)
        for worker in workers:
            worker.cancel()
        duration, client_time, server_time = (later - earlier for earlier, later in zip(start, end, strict=True))
        held_count = sum(lease.is_held() for lease in leases)
        print(f"{held_count} of {len(leases)} leases held, {client_time / duration:.0%} of a core")
    if count := len(load.latencies):
        percentiles = statistics.quantiles(load.latencies, n=100)
        print(
            f"{count / duration:.0f} operations/s,",
            f"p50 {percentiles[49] * 1e3:.2f} ms, p99 {percentiles[98] * 1e3:.2f} ms,",
            f"CPU per operation: client {client_time / count * 1e6:.1f} us, servers {server_time / count * 1e6:.1f} us",
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("manifest", type=Path, help="cluster.json in the data directory of `epochkv dev`")
    parser.add_argument("--tls-dir", help="directory with ca.crt, tls.crt and tls.key")
    parser.add_argument("--workers", type=int, default=256, help="number of concurrent callers")
    parser.add_argument(
        "--rate", type=float, default=0, help="operations a second, at random times (default: unlimited)"
    )
    parser.add_argument(
        "--idle-leases", type=int, default=0, help="number of further leases, which only renew themselves"
    )
    parser.add_argument("--duration", type=float, default=10, help="seconds")
    asyncio.run(measure_load(parser.parse_args()))


if __name__ == "__main__":
    main()
