"""Measures one process against a running cluster: its rate, its latency, and the CPU time of client and servers.

Each worker holds a lease. It reads the lease, or renews it with a new value, and checks each answer.
"""

import argparse
import asyncio
import json
import os
import random
import statistics
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import epochkv
from epochkv import aio

READ_SHARE = 0.77
VALUE_BYTES = 128
WARMUP_SECONDS = 1.0


def check_entry(entry: epochkv.Entry | None, value: bytes, token: int) -> None:
    if entry is None or entry.value != value or entry.token != token:
        raise RuntimeError(f"read {entry}, expected value {value!r} and token {token}")


class Load:
    def __init__(self, arguments: argparse.Namespace) -> None:
        manifest, prefix = json.loads(arguments.manifest.read_text()), uuid.uuid4().hex
        self._arguments = arguments
        self._endpoints = manifest["endpoints"]
        self._process_ids = [process["pid"] for process in manifest["processes"]]
        self._tls = epochkv.load_tls(arguments.tls_dir) if arguments.tls_dir else None
        self._keys = [f"benchmark/{prefix}/{index}" for index in range(arguments.workers + arguments.idle_leases)]
        self._latencies: list[float] = []
        self._is_running = True

    async def run_tasks(self) -> None:
        async with aio.Client(self._endpoints, tls=self._tls) as client:
            leases = await asyncio.gather(*map(client.acquire_lease, self._keys))
            workers = [self._run_task(client, lease) for lease in leases[: self._arguments.workers]]
            await asyncio.gather(asyncio.to_thread(self._measure_load), *workers)
            for lease in leases:
                lease.check_held()

    def run_threads(self) -> None:
        with epochkv.Client(self._endpoints, tls=self._tls) as client, ThreadPoolExecutor(len(self._keys)) as executor:
            workers = [executor.submit(self._run_thread, client, client.acquire_lease(key)) for key in self._keys]
            self._measure_load()
            for worker in workers:
                worker.result()

    async def _run_task(self, client: aio.Client, lease: aio.Lease) -> None:
        value, rate, next_time = b"", self._arguments.rate / self._arguments.workers, time.perf_counter()
        while self._is_running:
            if rate:
                next_time += random.expovariate(rate)
                await asyncio.sleep(next_time - time.perf_counter())
            start_time = time.perf_counter()
            if random.random() < READ_SHARE:
                check_entry(await client.get(lease.key), value, lease.token)
            else:
                await lease.set_value(value := random.randbytes(VALUE_BYTES))
            self._latencies.append(time.perf_counter() - start_time)

    def _run_thread(self, client: epochkv.Client, lease: epochkv.Lease) -> None:
        value = b""
        while self._is_running:
            start_time = time.perf_counter()
            if random.random() < READ_SHARE:
                check_entry(client.get(lease.key), value, lease.token)
            else:
                lease.set_value(value := random.randbytes(VALUE_BYTES))
            self._latencies.append(time.perf_counter() - start_time)

    def _read_counters(self) -> tuple[float, float, float, int]:
        """Returns the time, the CPU times of the client and of the servers, and the number of operations."""
        paths = [Path(f"/proc/{process_id}/stat") for process_id in self._process_ids]
        ticks = sum(int(field) for path in paths for field in path.read_text().split()[13:15])
        return time.perf_counter(), time.process_time(), ticks / os.sysconf("SC_CLK_TCK"), len(self._latencies)

    def _measure_load(self) -> None:
        time.sleep(WARMUP_SECONDS)
        start = self._read_counters()
        time.sleep(self._arguments.duration)
        end = self._read_counters()
        self._is_running = False
        duration, client_time, server_time, count = (later - earlier for earlier, later in zip(start, end, strict=True))
        if count == 0:
            print(f"{len(self._keys)} leases on {client_time / duration:.1%} of a core")
            return
        percentiles = statistics.quantiles(self._latencies[start[3] : end[3]], n=100)
        print(
            f"{count / duration:.0f} ops/s, p50 {percentiles[49] * 1e3:.2f} ms, p99 {percentiles[98] * 1e3:.2f} ms,",
            f"client {client_time / count * 1e6:.1f} µs/op, servers {server_time / count * 1e6:.1f} µs/op",
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("manifest", type=Path, help="cluster.json in the data directory of `epochkv dev`")
    parser.add_argument("--tls-dir", help="directory with ca.crt, tls.crt and tls.key")
    parser.add_argument("--workers", type=int, default=256, help="number of concurrent callers")
    parser.add_argument("--idle-leases", type=int, default=0, help="number of further leases without a worker")
    parser.add_argument("--duration", type=float, default=10, help="seconds")
    mode = parser.add_mutually_exclusive_group()
    mode.add_argument("--rate", type=float, default=0, help="operations a second, at random times (default: unlimited)")
    mode.add_argument("--blocking", action="store_true", help="use the blocking client, with a thread for each lease")
    arguments = parser.parse_args()
    if arguments.blocking:
        Load(arguments).run_threads()
    else:
        asyncio.run(Load(arguments).run_tasks())


if __name__ == "__main__":
    main()
