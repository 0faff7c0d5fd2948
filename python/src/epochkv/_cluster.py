"""The check that every response comes from the client's cluster."""

import re
import threading
from collections.abc import Callable, Iterable
from typing import Any

from ._errors import InvalidError, WrongClusterError

Metadata = tuple[tuple[str, str], ...]

_CLUSTER_HEADER = "epochkv-cluster-id"
# A failure with one of these does not show that the node has accepted the request's ID.
_UNCHECKED_REASONS = ("WRONG_CLUSTER", "INVALID", "TOO_LARGE", "OVERLOADED")


class ClusterPin:
    """Holds the cluster's ID. It calls on_restore with a description when a successor replaces the cluster."""

    def __init__(self, cluster_id: str | None, on_restore: Callable[[str], None]) -> None:
        if cluster_id is not None:
            if not isinstance(cluster_id, str) or not re.fullmatch(r"(?!0+$)[0-9a-fA-F]{1,16}", cluster_id):
                raise InvalidError(f"cluster_id is {cluster_id!r}: expected 1 to 16 hexadecimal digits, not all 0")
            cluster_id = cluster_id.lower().zfill(16)
        self.cluster_id = cluster_id
        self.restore_count = 0
        self._on_restore = on_restore
        self._mutex = threading.RLock()

    def build_metadata(self) -> Metadata:
        return ((_CLUSTER_HEADER, self.cluster_id),) if self.cluster_id else ()

    def check_response(self, request_metadata: Metadata, response_metadata: Iterable[Any] | None) -> None:
        """Learns the cluster from a response, or raises WrongClusterError if the caller must discard the response."""
        headers = dict(response_metadata or ())
        sender_id = headers.get(_CLUSTER_HEADER)
        if sender_id is None or headers.get("epochkv-reason") in _UNCHECKED_REASONS:
            return
        with self._mutex:
            if sender_id == self.cluster_id:
                return
            if dict(request_metadata).get(_CLUSTER_HEADER) != self.cluster_id:
                # A concurrent call has set cluster_id, so the sender has not checked it.
                raise WrongClusterError(f"the node is in cluster {sender_id}, expected {self.cluster_id}")
            previous_id, self.cluster_id = self.cluster_id, sender_id
            if previous_id is not None:
                self.restore_count += 1
                self._on_restore(f"a restore has replaced cluster {previous_id} by {sender_id}")
