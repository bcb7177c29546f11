"""Waiting to a deadline."""

import time
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")


class LabError(Exception):
    """The lab could not do what was asked. The text is meant for a person."""


def wait_for(
    condition: Callable[[], T | None],
    what: str,
    timeout: float = 60,
    interval: float = 0.02,
    longest_interval: float = 0,
) -> T:
    """Returns the first true value of `condition`. `what` completes the phrase "waiting for".

    The interval grows to a tenth of the time so far, up to `longest_interval`. That suits a condition that
    stays true and is costly to ask, as by a login.
    """
    began = time.monotonic()
    deadline = began + timeout
    while True:
        late = time.monotonic() > deadline
        if value := condition():
            return value
        if late:
            raise LabError(f"gave up after {timeout:g} s of waiting for {what}")
        time.sleep(max(interval, min((time.monotonic() - began) / 10, longest_interval)))
