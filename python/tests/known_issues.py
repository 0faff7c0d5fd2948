"""Marks the tests of open bugs as expected failures. docs/known-issues.md lists each such test."""

import pytest


class KnownIssueError(AssertionError):
    """The symptom of an open bug. Any other exception fails a marked test."""


def expected_failure(*, is_intermittent: bool = False) -> pytest.MarkDecorator:
    """Marks a test that raises KnownIssueError. A pass fails the test, unless is_intermittent is true."""
    return pytest.mark.xfail(raises=KnownIssueError, strict=not is_intermittent)
