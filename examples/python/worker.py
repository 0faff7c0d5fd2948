"""A worker of the job system in examples/paravel. It shares the scheduler's jobs with the Go workers.

pip install ./python
python3 examples/python/worker.py --name w3
"""

import argparse
import logging
import os
import urllib.parse
import urllib.request
from collections.abc import Mapping

import epochkv

JOB_PREFIX = "paravel/jobs/"
OUTPUT_TIMEOUT_SECONDS = 10

logger = logging.getLogger("worker")


def get_job_key(job: str, name: str) -> str:
    return f"{JOB_PREFIX}{{{job}}}/{name}"


def find_free_jobs(entries: Mapping[str, epochkv.Entry]) -> list[str]:
    """Returns the pending jobs that have no holder."""
    jobs = (key.removeprefix(JOB_PREFIX + "{").partition("}")[0] for key in entries if key.endswith("/pending"))
    return [job for job in jobs if get_job_key(job, "lease") not in entries]


def append_output(address: str, job: str, token: int, text: str) -> None:
    url = f"http://{address}/{urllib.parse.quote(job, safe='')}?token={token}"
    urllib.request.urlopen(url, text.encode(), timeout=OUTPUT_TIMEOUT_SECONDS).close()


def run_job(client: epochkv.Client, job: str, lease: epochkv.Lease, arguments: argparse.Namespace) -> None:
    pending = client.get(get_job_key(job, "pending"))
    if pending is None:
        return  # Another worker has finished it.
    for step in range(1, int(pending.value) + 1):
        # The process can be paused right after this check, so the output store and the transaction test the token.
        lease.check_held()
        append_output(arguments.output, job, lease.token, f"step {step} by {arguments.name}\n")
    transaction = epochkv.Transaction().if_token(lease.key, lease.token)
    client.commit(transaction.delete(pending.key).put(get_job_key(job, "done"), arguments.name.encode()))
    logger.info("%s finished %s with token %d", arguments.name, job, lease.token)


def take_job(client: epochkv.Client, job: str, arguments: argparse.Namespace) -> None:
    try:
        lease = client.acquire_lease(get_job_key(job, "lease"), holder=arguments.name, ttl=arguments.ttl)
    except (epochkv.LeaseHeldError, epochkv.LeaseLostError):
        return
    try:
        run_job(client, job, lease, arguments)
        lease.release()
    except (epochkv.Error, OSError, ValueError) as error:
        lease.detach()  # The lease expires after its TTL, which also delays the next attempt.
        logger.warning("%s abandoned %s: %s", arguments.name, job, error)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--endpoints", default="127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402", help="node addresses")
    parser.add_argument("--tls-dir", help="directory with ca.crt, tls.crt and tls.key")
    parser.add_argument("--output", default="127.0.0.1:7480", help="address of the output store")
    parser.add_argument("--name", default=f"python-{os.getpid()}", help="name of this worker")
    parser.add_argument("--ttl", type=float, default=20, help="TTL of this worker's leases, in seconds")
    arguments = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")

    tls = epochkv.load_tls(arguments.tls_dir) if arguments.tls_dir else None
    with (
        epochkv.Client(arguments.endpoints, tls=tls) as client,
        client.cache_prefix(JOB_PREFIX, skip_renewals=True) as cache,
    ):
        while cache.wait_until(find_free_jobs):
            for job in find_free_jobs(cache.get_entries()):
                take_job(client, job, arguments)


if __name__ == "__main__":
    main()
