"""Marks the tests of bugs that are still open. Each has an entry in docs/known-issues.md and a file in journal/bugs."""
import pytest

from cluster import Refused


def open_bug(number, every_time=True, raises=(AssertionError, Refused)):
    """The test asserts the promise, and is expected to fail. If it fails every time, a pass fails the run, so that the mark goes with the bug.

    So does any error other than `raises`, since it shows a broken test and not the bug.
    """
    return pytest.mark.xfail(reason=f"bug {number}", strict=every_time, raises=raises)
