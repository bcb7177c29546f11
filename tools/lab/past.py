"""Servers of the past: `pgdiode restore` beside one of a lab's mirrors."""

import itertools
from datetime import datetime
from pathlib import Path
from typing import Self

from psycopg.conninfo import make_conninfo

from lab import ports
from lab.daemon import Daemon
from lab.node import Mirror
from lab.site import Command, Site
from lab.sql import Database
from lab.waiting import LabError, wait_for

_OPERATOR = "The operator can connect with: "


class Refused(LabError):
    """The restore has ended without serving. The message is all that it printed."""


class PastServer(Daemon, Database):
    """Its `dsn` is an ordinary reader's. It ends with a `with` block, and otherwise with the lab."""

    def __init__(self, mirror: Mirror, first_port: int, arguments: Command) -> None:
        for number in itertools.count(1):
            super().__init__(mirror.site, f"{mirror.name}-past-{number}", first_port)
            try:
                self.directory.mkdir()
                break
            except FileExistsError:
                continue
        config = mirror.home / mirror.config_file.name
        self._arguments = [f"--config={config}", f"--listen={mirror.host}:{first_port}", *arguments]
        self.dsn = make_conninfo(mirror.dsn, port=first_port)

    @classmethod
    def restore(
        cls, mirror: Mirror, at: str | datetime, *arguments: str | Path, timeout: float = 300
    ) -> Self:
        """Returns once the server has said whether readers can log in. `arguments` go to the command."""
        with ports.claim() as first_port:
            server = cls(mirror, first_port, [f"--at={at}", *arguments])
            server.start()
        try:
            wait_for(server._has_answered, f"{server.name} to restore {at}", timeout, interval=0.01)
        except BaseException:
            server.stop()
            raise
        return server

    def command(self) -> Command:
        return [self.site.program("pgdiode"), "restore", *self._arguments]

    @property
    def operator(self) -> Database:
        """The superuser, on the private socket."""
        database = Database()
        database.dsn = self.log().partition(_OPERATOR)[2].splitlines()[0]
        return database

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()

    def _has_answered(self) -> bool:
        if not self.running:
            raise Refused(self.log().strip())
        return "\nReaders can" in self.log()


def servers(site: Site) -> list[Daemon]:
    """All that were ever started in a lab."""
    return [Daemon(site, directory.name, 0) for directory in site.nodes.glob("*-past-*")]
