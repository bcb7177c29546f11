"""What an upheaval acts on, and how it writes down what it did."""

import contextlib
import random
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from dataclasses import dataclass

from history import tables
from history.events import Branch, Fault, History, Log, Role, now
from lab import Historian, Lab, Mirror, Primary
from lab.daemon import Daemon
from lab.plant import Spare


@dataclass(frozen=True)
class Scene:
    lab: Lab
    log: Log
    schema: str  # The recorder's.
    spares: list[Spare]
    victim: Mirror  # The storm spares it, if the upheaval has a use for it.
    draw: random.Random
    storm: Callable[[], AbstractContextManager[None]]  # Other faults begin with the block, and end with it.
    noting: Callable[[str], AbstractContextManager[None]]  # A failure in the block is this node's mishap.

    @property
    def historian(self) -> Historian:
        return self.lab.historian

    @contextlib.contextmanager
    def fault(self, kind: str, *nodes: Daemon) -> Iterator[list[str]]:
        """The block is the fault. Details go into the list."""
        start, details = now(), list[str]()
        try:
            yield details
        finally:
            for node in nodes:
                self.log.add(Fault(kind, self._role(node), node.name, start, now(), " ".join(details)))

    def branch(self, server: Primary, stray: bool = False) -> int:
        """Marks the beginning of a history, on a server that no writer has reached since it was restored."""
        number = len(History.load([self.log.path]).all(Branch)) + 1
        parent, heads = server.sql(tables.WHERE_AT.format(self.schema))[0]
        server.sql(tables.MARK_BRANCH.format(self.schema), number)
        self.log.add(Branch(now(), number, parent, heads, stray))
        return number

    def _role(self, node: Daemon) -> Role:
        h = self.historian
        if isinstance(node, Primary):
            return "primary"
        if node is h.proxy:
            return "link"
        return "mirror" if node in h.mirrors else "receiver" if node in h.receivers else "sender"
