"""Turns a lab of one historian into a crowd of them that have no primaries."""

import contextlib
import os
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from lab import ports
from lab.crowd_recording import PROGRAM
from lab.historian import Historian
from lab.installation import Lab
from lab.node import Node
from lab.primary import Primary
from lab.site import Command


class RecordedSender(Node):
    """Takes the place of the lab's sender."""

    def __init__(self, sender: Node) -> None:
        super().__init__(sender.site, sender.name, sender._first_port, sender.role, sender.status_port)
        self.arguments: list[str] = []

    def command(self) -> Command:
        return [self.site.program(PROGRAM), *super().command()[1:], *self.arguments]


class _AbsentPrimary(Primary):
    @property
    def here(self) -> bool:
        return False


@contextlib.contextmanager
def crowd_of(lab: Lab, count: int) -> Iterator[RecordedSender]:
    """Adds historians up to `count` to the first one's sender, fibre and receiver. Yields that sender."""
    first, passwords = lab.historian, defaultdict[str, str](str)
    first.sender = sender = RecordedSender(first.sender)
    with contextlib.ExitStack() as claims:
        for number in range(2, count + 1):
            port = claims.enter_context(ports.claim())
            historian = Historian(lab.site, number, port, lab.options, passwords)
            historian.primary = _AbsentPrimary(lab.site, historian.primary.name, port, lab.options, passwords)
            historian.share_link(first)
            lab.historians.append(historian)
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            list(pool.map(Historian.create, lab.historians[1:]))
        for historian in lab.historians:
            historian.sender.configure({"primary.slot": historian.name})  # It names the schedule.
        yield sender
