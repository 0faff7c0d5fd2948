"""The exceptions of the package. Each is either a NotAppliedError or an OutcomeUnknownError."""

from ._entry import Entry


class Error(Exception):
    """The base of the package's exceptions."""

    current: Entry | None = None
    """The conflicting key's entry without its value, if the server reported it."""
    failed_condition: int | None = None
    """The index of a transaction's first false condition."""
    is_lease_lost: bool = False
    """Whether the server reported that a token of the call has ended, in any of a transaction's conditions."""


class OutcomeUnknownError(Error):
    """The write may have applied, or may still apply."""


class NotAppliedError(Error):
    """The call has no effect, now or later."""


class UnavailableError(NotAppliedError):
    """The call timed out."""


class WrongClusterError(UnavailableError):
    """The call reached only nodes of another cluster, or a restore has replaced the cluster in which it began."""


class OverloadedError(NotAppliedError):
    """The server rejected the call because of its load or a rate limit."""


class QuotaExceededError(NotAppliedError):
    """The write exceeds a storage quota."""


class NotFoundError(NotAppliedError):
    """The key is absent."""


class ConditionFailedError(NotAppliedError):
    """A condition of the write is false."""


class LeaseHeldError(NotAppliedError):
    """The key is a lease, and the call lacks its token."""


class LeaseLostError(NotAppliedError):
    """The lease has ended, or its holder may no longer rely on it.

    If current is set, an earlier attempt of the call wrote current.version before the lease ended.
    """


class HistoryLostError(NotAppliedError):
    """The events after the cursor are no longer stored."""


class InvalidError(NotAppliedError, ValueError):
    """An argument is invalid."""


class TooLargeError(NotAppliedError):
    """A key, a value or a transaction exceeds its size limit."""


class PermissionDeniedError(NotAppliedError):
    """The client's certificate lacks a right."""


class ClosedError(NotAppliedError):
    """The client, the stream or the cache is closed."""


def reject_empty(**arguments: int | str | None) -> None:
    """Raises InvalidError for an argument that is 0 or "", which protobuf would transmit as absent."""
    require_arguments(**{name: value for name, value in arguments.items() if value is not None})


def require_arguments(**arguments: int | str) -> None:
    """Is reject_empty for arguments that have no default, and so must not be None either."""
    for name, value in arguments.items():
        if not value:
            raise InvalidError(f"{name} must not be {value!r}")


def include_earlier_calls(error: Error) -> OutcomeUnknownError:
    """Returns the error of a write with an idempotency key, given one that describes only its latest call."""
    return OutcomeUnknownError(f"an earlier call with this idempotency_key may have applied: {error}")
