"""The program main.go for the Python client. Its argument is the list of endpoints."""

import itertools
import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import epochkv

WORKER_COUNT = 4


def run_worker(client: epochkv.Client, key: str, stop: threading.Event) -> int:
    """Returns the number of renewals."""
    with client.lock(key) as lease:
        for sequence in itertools.count():
            if stop.is_set():
                break
            value = b"%d" % sequence
            lease.set_value(value)
            entry = client.get(key)
            if entry is None or entry.value != value or entry.token != lease.token:
                raise RuntimeError(f"{key}: read {entry}, expected value {value!r} and token {lease.token}")
            time.sleep(0.02)
    return sequence


def main() -> None:
    stop = threading.Event()
    with epochkv.Client(sys.argv[1]) as client, ThreadPoolExecutor(WORKER_COUNT) as pool:
        workers = [
            pool.submit(run_worker, client, f"python/{os.getpid()}/{index}", stop) for index in range(WORKER_COUNT)
        ]
        sys.stdin.read()
        stop.set()
        print(sum(worker.result() for worker in workers))


if __name__ == "__main__":
    main()
