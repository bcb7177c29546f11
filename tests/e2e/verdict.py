"""How a test of a bug ends. Only its verdict may fail as expected, and never a step that sets it up."""

import pytest


class BrokenPromise(AssertionError):
    """The system did what the test says that it never does."""


def promise(held, seen=""):
    """The verdict. `seen` says what happened, and is printed if the promise held."""
    __tracebackhide__ = True
    if not held:
        raise BrokenPromise(seen)
    print(seen)


def open_bug(reason, race=False):
    """Marks a test whose `promise` is broken today. It fails if it passes, unless the bug is a race."""
    return pytest.mark.xfail(reason=reason, raises=BrokenPromise, strict=not race)
