"""Transactions on keys that share a {tag}."""

from dataclasses import dataclass
from typing import Self

from ._entry import Entry, decode_entry, encode_key
from ._errors import ConditionFailedError, Error, LeaseHeldError, LeaseLostError, NotFoundError, reject_empty
from ._lease import Lease
from ._renewer import Renewer
from ._transport import Transport
from ._write import send_write
from .api.service_pb2 import CommitRequest, CommitResponse


@dataclass(frozen=True, slots=True)
class CommitResult:
    """version is that of every written key. results has an entry for each operation; an absent key has version 0."""

    version: int
    results: list[Entry]


class Transaction:
    """Conditions and operations for Client.commit. Each method returns the transaction, so that calls chain."""

    def __init__(self) -> None:
        self._conditions: list[tuple[str, CommitRequest.Condition]] = []
        self._operations: list[tuple[str, CommitRequest.Operation]] = []

    def if_version(self, key: str, version: int) -> Self:
        reject_empty(version=version)
        self._conditions.append((key, CommitRequest.Condition(key_bytes=encode_key(key), version=version)))
        return self

    def if_absent(self, key: str) -> Self:
        self._conditions.append((key, CommitRequest.Condition(key_bytes=encode_key(key), absent=True)))
        return self

    def if_token(self, key: str, token: int) -> Self:
        """Requires that key is a lease with the fencing token."""
        reject_empty(token=token)
        self._conditions.append((key, CommitRequest.Condition(key_bytes=encode_key(key), token=token)))
        return self

    def if_fence(self, key: str, lease_key: str, token: int) -> Self:
        """Requires that key has seen no higher token and none of another lease key, and makes it remember token.

        lease_key may have any tag. The condition does not test whether its lease is still held.
        """
        reject_empty(token=token)
        fence = CommitRequest.Fence(lease_key_bytes=encode_key(lease_key), token=token)
        self._conditions.append((key, CommitRequest.Condition(key_bytes=encode_key(key), fence=fence)))
        return self

    def get(self, key: str) -> Self:
        self._operations.append((key, CommitRequest.Operation(get={"key_bytes": encode_key(key)})))
        return self

    def put(self, key: str, value: bytes) -> Self:
        self._operations.append((key, CommitRequest.Operation(put={"key_bytes": encode_key(key), "value": value})))
        return self

    def delete(self, key: str) -> Self:
        self._operations.append((key, CommitRequest.Operation(delete={"key_bytes": encode_key(key)})))
        return self

    def _commit(self, transport: Transport, renewer: Renewer, idempotency_key: str | None) -> CommitResult:
        """Sends the transaction, and ends each handle whose loss the outcome shows."""
        request = CommitRequest(
            conditions=[condition for _, condition in self._conditions],
            operations=[operation for _, operation in self._operations],
        )
        leases = {key: renewer.get_lease(key) for key, _ in (*self._conditions, *self._operations)}
        deleted_keys = {key for key, operation in self._operations if operation.HasField("delete")}
        for key, condition in self._conditions:
            if key in deleted_keys:
                renewer.end_before_delete(key, condition.token)
        try:
            response = send_write(
                transport, "Commit", request, CommitResponse, next(iter(leases), None), idempotency_key
            )
        except Error as error:
            if error.failed_condition is not None:
                key, condition = self._conditions[error.failed_condition]
                token_conditions = [pair for pair in self._conditions if pair[1].token]
                if error.is_lease_lost and len(token_conditions) == 1:
                    key, condition = token_conditions[0]
                lease = leases[key]
                if lease and lease.token == condition.token:
                    lease._end(str(error))
            if isinstance(error, ConditionFailedError | LeaseHeldError | LeaseLostError | NotFoundError):
                self._verify_leases(renewer, leases, error)
            raise
        results = [decode_entry(result) for result in response.results]
        fenced_keys = {key for key, condition in self._conditions if condition.token}
        absent_keys = [key for key, condition in self._conditions if condition.absent]
        for (key, operation), result in zip(self._operations, results, strict=True):
            if operation.HasField("delete") or (operation.HasField("get") and result.version == 0):
                absent_keys.append(key)
            elif operation.HasField("get"):
                renewer.observe_entry(result)
            elif key not in fenced_keys:
                renewer.observe_entry(Entry(key, b"", response.version))
        for key, condition in self._conditions:
            if condition.token:
                renewer.observe_entry(Entry(key, b"", version=condition.token, token=condition.token))
        absent_leases = filter(None, map(leases.get, absent_keys))
        if idempotency_key:  # A replayed outcome can precede the acquisitions.
            renewer.verify_leases(absent_leases, is_any_lost=True)
        else:
            for lease in absent_leases:
                lease._end("a transaction deleted the key or found it absent")
        return CommitResult(response.version, results)

    def _verify_leases(self, renewer: Renewer, leases: dict[str, Lease | None], error: Error) -> None:
        """Checks the handles that error, the owner's rejection, can concern. It names no token."""
        tested_leases = [
            lease for key, condition in self._conditions if (lease := leases[key]) and lease.token == condition.token
        ]
        if error.is_lease_lost:
            renewer.verify_leases(tested_leases, is_any_lost=True)
        suspects = [lease for lease in leases.values() if lease and lease not in tested_leases]
        if error.failed_condition is not None:
            fence = self._conditions[error.failed_condition][1].fence
            suspects += filter(None, [renewer.get_lease(fence.lease_key_bytes.decode(errors="surrogateescape"))])
        renewer.verify_leases(suspects)
