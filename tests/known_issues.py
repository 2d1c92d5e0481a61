"""Marks the tests of bugs that are still open. Each has a line in the README's known issues and a file in journal/bugs."""
import contextlib
import os
from collections.abc import Iterator

import pytest

from cluster import Refused


class BugShown(AssertionError):
    """The test failed within `shows_the_bug`, in the way that it names."""


@contextlib.contextmanager
def shows_the_bug(*refusals: str) -> Iterator[None]:
    """Where a test with `raises=BugShown` is expected to fail: by a refusal with one of these codes, or else by an assertion."""
    try:
        yield
    except (Refused if refusals else AssertionError) as error:
        if refusals and error.code not in refusals:
            raise
        raise BugShown(error) from error


def open_bug(number, every_time=True, raises=(AssertionError, Refused)):
    """The test asserts the promise, and is expected to fail. If it fails every time, a pass fails the run, so that the mark goes with the bug.

    So does any error other than `raises`, since it shows a broken test and not the bug. With `BugShown`, so does a failure of the set-up.
    """
    return pytest.mark.xfail(reason=f"bug {number}", strict=every_time, raises=raises)


fills_the_machine = pytest.mark.skipif(not os.environ.get("HEAVY_TESTS"), reason="its bug takes many cores for minutes; set HEAVY_TESTS=1")
