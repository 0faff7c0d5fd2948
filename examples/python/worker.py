"""A worker that holds a lease and records its progress under it, over gRPC.

Generate the stubs in the repository's root, and run it with the nodes' HTTP addresses:

    python3 -m grpc_tools.protoc -I . --python_out=STUBS --grpc_python_out=STUBS api/protocol.proto api/service.proto
    PYTHONPATH=STUBS python3 examples/python/worker.py 127.0.0.1:7403 127.0.0.1:7404 127.0.0.1:7405

The stubs need protoc 3.15 or later. Debian 12's python3-grpc-tools is older; examples/run shows what to use there.
"""

import argparse
import itertools
import os
import time
import uuid

import grpc
from google.protobuf.message import Message

from api import service_pb2, service_pb2_grpc

LEASE_KEY = "{python}/lease"
PROGRESS_KEY = "{python}/progress"
STEP_COUNT = 20
ATTEMPT_COUNT = 10
ATTEMPT_TIMEOUT_SECONDS = 3.0
# Other errors are raised. One without the trailer epochkv-reason leaves the outcome unknown.
RETRYABLE_CODES = {
    grpc.StatusCode.UNAVAILABLE,
    grpc.StatusCode.ABORTED,
    grpc.StatusCode.DEADLINE_EXCEEDED,
}


class Store:
    """Sends writes to one node, and moves to the next when that fails."""

    def __init__(self, addresses: list[str]) -> None:
        self._stubs = itertools.cycle([service_pb2_grpc.StoreStub(grpc.insecure_channel(address)) for address in addresses])
        self._stub = next(self._stubs)

    def send_write(self, method: str, request: Message) -> Message:
        """Applies request at most once: all attempts have the same idempotency key.

        An error in RETRYABLE_CODES leaves the outcome unknown, because an earlier attempt may have applied.
        """
        request.idempotency_key = str(uuid.uuid4())
        for _ in range(ATTEMPT_COUNT - 1):
            try:
                return self._send_attempt(method, request)
            except grpc.RpcError as error:
                if error.code() not in RETRYABLE_CODES:
                    raise
            self._stub = next(self._stubs)
            time.sleep(0.1)
        return self._send_attempt(method, request)

    def _send_attempt(self, method: str, request: Message) -> Message:
        return getattr(self._stub, method)(request, timeout=ATTEMPT_TIMEOUT_SECONDS)


def record_step(store: Store, token: int, step: int) -> service_pb2.CommitResponse:
    """Writes the progress only if token is still the lease's."""
    request = service_pb2.CommitRequest()
    request.conditions.add(key=LEASE_KEY, token=token)
    request.operations.add(put=service_pb2.CommitRequest.Write(key=PROGRESS_KEY, value=str(step).encode()))
    return store.send_write("Commit", request)


def run_job(store: Store) -> None:
    """Raises grpc.RpcError if the lease is held by another worker, or is lost."""
    lease = store.send_write("AcquireLease", service_pb2.AcquireLeaseRequest(key=LEASE_KEY, holder=f"python-{os.getpid()}"))
    for step in range(1, STEP_COUNT + 1):
        time.sleep(0.1)  # The work.
        store.send_write("RenewLease", service_pb2.RenewLeaseRequest(key=LEASE_KEY, token=lease.token))
        print(f"step {step} in epoch {record_step(store, lease.token, step).epoch}", flush=True)
    store.send_write("ReleaseLease", service_pb2.ReleaseLeaseRequest(key=LEASE_KEY, token=lease.token))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("addresses", nargs="+", metavar="HOST:PORT")
    run_job(Store(parser.parse_args().addresses))


if __name__ == "__main__":
    main()
