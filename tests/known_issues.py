"""Marks the tests of bugs that are still open. Each has an entry in the README's known issues and a file in journal/bugs."""
import pytest


def open_bug(number, every_time=True):
    """The test asserts the promise, and is expected to fail. If it fails every time, a pass fails the run, so that the mark goes with the bug."""
    return pytest.mark.xfail(reason=f"bug {number}", strict=every_time)
