import contextlib
import time

import pytest

import epochkv
from epochkv.api.flow_pb2 import REQUEST_CLASS_BACKGROUND
from known_issues import KnownIssueError, expected_failure
from proxy import ignore_attempt


@expected_failure()
def test_granted_lock_is_not_reported_as_not_applied(client, proxied_client, proxy, key):
    def discard_response(attempt):
        attempt.forward()

    proxied_client.get(key)  # The short timeout must not include the dial.
    proxy.faults, proxy.default_fault = [discard_response], ignore_attempt
    with client.watch(key) as watch:
        with pytest.raises(epochkv.Error) as failure:
            proxied_client.lock(key, timeout=3)
        assert next(watch).entry.token > 0
    if isinstance(failure.value, epochkv.NotAppliedError):
        raise KnownIssueError(f"lock raised {failure.value!r} after its grant, expected OutcomeUnknownError")


@expected_failure()
def test_read_that_is_held_for_half_of_its_timeout_yields(proxied_client, proxy, key):
    def request_pause(attempt):
        response = attempt.forward()
        response.window, response.retry_after_ms = 1, 1500
        return response

    proxy.faults, start_time = [request_pause], time.monotonic()
    proxied_client.get(key)
    with contextlib.suppress(epochkv.UnavailableError):
        proxied_client.with_timeout(3).get(key)
    assert time.monotonic() - start_time >= 1.5
    if proxy.attempts[-1].request.requested_class != REQUEST_CLASS_BACKGROUND:
        raise KnownIssueError("the held read has the class of new calls, expected REQUEST_CLASS_BACKGROUND")
