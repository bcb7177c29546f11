"""An operator who rotates and revokes the plant key and the channel key in turn, as docs/security.md says."""

import itertools
import re
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from history.events import KeyChange, Log, now
from lab import Historian, Node, wait_for
from lab.site import Command


class _Awaited(NamedTuple):
    """What these nodes' status must say of a key before the next step."""

    nodes: Sequence[Node]
    key: str
    state: str


class Rotation:
    def __init__(self, historian: Historian, log: Log) -> None:
        self._historian = historian
        self._log = log
        self._site = historian.sender.site
        self._steps = itertools.chain.from_iterable(self._round() for _ in itertools.count())
        self._awaited = _Awaited([], "", "")

    def step(self) -> None:
        """Takes the next step, whichever nodes are down."""
        self._awaited = next(self._steps)
        self._log.add(KeyChange(now(), self._awaited.key, self._awaited.state))

    def settle(self) -> None:
        """Waits until the last step has reached every node."""
        nodes, key, state = self._awaited
        for node in nodes:
            node.wait_until(
                lambda status: any((each["id"], each["state"]) == (key, state) for each in status["keys"]),
                f"have key {key} {state}",
            )

    def _round(self) -> Iterator[_Awaited]:
        h = self._historian
        plant_file, corporate_file = h.key_file("sender"), h.key_file("receiver")
        corporate = [*h.receivers, *h.mirrors]

        old = self._newest("plant")
        self._run("keys", "rotate", plant_file)
        self._run("enrol", plant_file.with_name(f"{h.name}.enrolment"), "--out", plant_file.parent)
        new = self._newest("plant")
        yield _Awaited(corporate, new, "accepted")
        self._run("keys", "activate", plant_file)
        yield _Awaited(h.senders, new, "signing")
        self._revoke_plant_key(old)
        yield _Awaited(corporate, old, "revoked")

        old = self._newest("channel")
        self._run("keys", "rotate", corporate_file)
        yield _Awaited(corporate, self._newest("channel"), "accepted")
        self._run("keys", "revoke", corporate_file, old)
        yield _Awaited(corporate, old, "revoked")

    def _revoke_plant_key(self, key: str) -> None:
        """It is refused unless the receiver that is asked is up, and hears the plant under the new key."""
        h = self._historian
        program, file = self._site.program("pgdiode"), h.key_file("receiver")
        command: Command = [program, "keys", "revoke", file, key, "--receiver"]
        addresses = itertools.cycle(receiver.address(1) for receiver in h.receivers)
        wait_for(
            lambda: self._site.run([*command, next(addresses)], check=False).returncode == 0,
            f"key {key} to be revoked",
            timeout=300,
            interval=0.5,
        )

    def _newest(self, kind: str) -> str:
        listing = self._run("keys", "show", self._historian.key_file("receiver"))
        return str(re.findall(rf"{kind} key (\w+)", listing)[-1])

    def _run(self, *arguments: str | Path) -> str:
        return self._site.run([self._site.program("pgdiode"), *arguments]).stdout
