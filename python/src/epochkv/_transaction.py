"""Transactions on keys that share a {tag}."""

from dataclasses import dataclass
from typing import Self

from ._arguments import DEFAULT_TTL_SECONDS, SessionHandle, attach_session, encode_holder, encode_ttl
from ._entry import Entry, encode_key
from ._errors import InvalidError, require_arguments
from .api import protocol_pb2 as protocol
from .api.request_pb2 import Request


@dataclass(frozen=True, slots=True)
class CommitResult:
    """version is that of every written key. results has an entry for each operation; an absent key has version 0."""

    version: int
    results: list[Entry]


class Transaction:
    """Conditions and operations for Client.commit. Each method returns the transaction, so that calls chain."""

    def __init__(self) -> None:
        self._message = protocol.Transaction()
        self._sessions: list[SessionHandle] = []

    def if_version(self, key: str, version: int) -> Self:
        require_arguments(version=version)
        self._message.conditions.add(key=encode_key(key), version=version)
        return self

    def if_absent(self, key: str) -> Self:
        self._message.conditions.add(key=encode_key(key), absent=True)
        return self

    def if_token(self, key: str, token: int) -> Self:
        """Requires that key is a lease with the fencing token. It also lets the operations write that key."""
        require_arguments(token=token)
        self._message.conditions.add(key=encode_key(key), token=token)
        return self

    def if_fence(self, key: str, lease_key: str, token: int) -> Self:
        """Requires that key has seen no higher token and none of another lease key, and makes it remember token.

        lease_key may have any tag. The condition does not test whether its lease is still held.
        """
        require_arguments(token=token)
        fence = protocol.Fence(lease_key=encode_key(lease_key), token=token)
        self._message.conditions.add(key=encode_key(key), fence=fence)
        return self

    def get(self, key: str) -> Self:
        return self._add_operation(protocol.OPERATION_GET, key)

    def put(self, key: str, value: bytes, *, session: SessionHandle | None = None) -> Self:
        return self._add_operation(protocol.OPERATION_PUT, key, session, value=value)

    def delete(self, key: str) -> Self:
        return self._add_operation(protocol.OPERATION_DELETE, key)

    def acquire(
        self,
        key: str,
        *,
        holder: str | None = None,
        ttl: float = DEFAULT_TTL_SECONDS,
        value: bytes = b"",
        session: SessionHandle | None = None,
    ) -> Self:
        """Acquires the free key. Its result has the token, from which Client.resume_lease makes a handle."""
        operation, encoded_holder, ttl_ms = protocol.OPERATION_LEASE_ACQUIRE, encode_holder(holder), encode_ttl(ttl)
        return self._add_operation(operation, key, session, holder=encoded_holder, ttl_ms=ttl_ms, value=value)

    def release(self, key: str, token: int) -> Self:
        """Ends the lease with token, or else the transaction fails with LeaseLostError. Its handle ends either way."""
        require_arguments(token=token)
        return self._add_operation(protocol.OPERATION_DELETE, key, token=token)

    def transfer(self, key: str, token: int, successor: str) -> Self:
        """Like release, but passes the lease to the holder named successor."""
        require_arguments(token=token, successor=successor)
        return self._add_operation(protocol.OPERATION_LEASE_TRANSFER, key, token=token, holder=encode_key(successor))

    def _add_operation(
        self, operation: int, key: str, session: SessionHandle | None = None, **fields: int | bytes
    ) -> Self:
        if None in fields.values():  # protobuf would omit the field.
            raise InvalidError(f"an argument for key {key!r} must not be None")
        added = self._message.operations.add(operation=operation, key=encode_key(key), **fields)
        if session is not None:
            attach_session(added, session)
            self._sessions.append(session)
        return self

    def _build_request(self) -> tuple[Request, bool]:
        """Returns the request, and whether it is a write."""
        request = Request(operation=protocol.OPERATION_TRANSACTION, transaction=self._message)
        conditions = request.transaction.conditions
        tokens = {condition.key: condition.token for condition in conditions if condition.token}
        writes = [write for write in request.transaction.operations if write.operation != protocol.OPERATION_GET]
        for write in writes:
            write.token = write.token or tokens.get(write.key, 0)
        return request, bool(writes) or any(condition.HasField("fence") for condition in conditions)
