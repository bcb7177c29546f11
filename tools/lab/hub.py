"""A hub over a lab's historians."""

import contextlib
import re
import secrets
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Self

import psycopg

from lab import build, ports
from lab.historian import Historian
from lab.node import Json, Mirror, Node
from lab.primary import READER
from lab.site import Site
from lab.sql import Database, Row

MAJORS = range(15, 20)
PERSON = "alice"


def major_of(pg_bin: str) -> int:
    said = subprocess.check_output([Path(pg_bin, "postgres"), "--version"], text=True)
    return int(re.findall(r"\d+", said)[0])


def login_of(mirror: Mirror) -> dict[str, str]:
    """The user and password of the lab's ordinary reader."""
    options = psycopg.conninfo.conninfo_to_dict(mirror.dsn)
    return {"user": options["user"], "password": options["password"]}


def verifier_of(password: str) -> str:
    """What a [[person]] has in its place."""
    line = subprocess.check_output([build.program("pgdiode"), "password"], input=password, text=True)
    return line.split('"')[1]


class Hub(Node, Database):
    """Its `dsn` is PERSON's. Everybody has the lab's reader and routes, unless an earlier mapping fits."""

    def __init__(self, site: Site, name: str, first_port: int, password: str, host: str = Node.host) -> None:
        super().__init__(site, name, first_port, "hub", first_port)
        self.host = host
        self._password = password
        self.dsn = f"host={host} port={first_port + 2} dbname=historian user={PERSON} password={password}"
        self.sql_dir = self.directory / "sql"

    @classmethod
    @contextlib.contextmanager
    def over(
        cls,
        site: Site,
        historians: dict[str, Historian],
        pg_bin: str,
        program: Path | None = None,
        **settings: Any,
    ) -> Iterator[Self]:
        """A running hub of those historians, under those names. They may be of several labs.

        `program` is another build's pgdiode.
        """
        with ports.claim() as port:
            hub = cls(site, f"hub-{port}", port, secrets.token_hex(12))
            try:
                hub.create(historians, pg_bin)
                hub.configure(settings)
                if program:
                    hub.command = [program.resolve(), *hub.command()[1:]].copy  # type: ignore[assignment]
                hub.start()
                hub.wait_for_historians()
                yield hub
            finally:
                hub.stop()
                print(hub.log_tail(40))
                shutil.rmtree(hub.home, ignore_errors=True)  # A killed hub's server may still be stopping.

    def create(self, historians: dict[str, Historian], pg_bin: str) -> None:
        """If `pg_bin` is too old for a hub, the hub looks for another PostgreSQL."""
        self.sql_dir.mkdir(parents=True)
        self.configure(
            {
                "name": self.name,
                "data_dir": str(self.home / "data"),
                "key_dir": str(self.site.home / "keys"),
                "sql_dir": self.sql_dir.name,
                "status_listen": self.address(0),
                "postgres.listen": self.address(2),
                "postgres.bin_dir": pg_bin if major_of(pg_bin) in MAJORS else None,
                "postgres.shared_buffers_mb": 32,
                "historian": [self.entry(name, historian) for name, historian in historians.items()],
                "person": [{"name": PERSON, "password": verifier_of(self._password)}],
                "mapping": [{"role": READER, "direct": True}],
            }
        )

    def entry(self, name: str, historian: Historian) -> Json:
        """A [[historian]] table."""
        entry: Json = {"name": name, "database": "postgres"}
        for key, role in (("mirrors", "mirror"), ("audit_mirrors", "audit-mirror")):
            entry[key] = [mirror.address(2) for mirror in historian.mirrors if mirror.role == role]
        if historian.key_file("hub") != self.site.home / "keys" / f"{name}.hub.key":
            entry["key_file"] = str(historian.key_file("hub"))
        return entry

    def person(self, name: str, **more: Any) -> Json:
        """A [[person]] table with PERSON's password."""
        return {"name": name, "password": self.config()["person"][0]["password"], **more}

    def reload(self, settings: Json | None = None) -> None:
        """Returns once the hub has taken up its configuration, and has looked at every historian's tables."""
        self.configure(settings or {})
        self.run("reload")

    @contextlib.contextmanager
    def also(self, **tables: list[Json]) -> Iterator[None]:
        """For a while, it has these tables before its own, as in `also(person=[...])`."""
        before = {key: self.config().get(key) for key in tables}
        try:
            self.reload({key: more + (before[key] or []) for key, more in tables.items()})
            yield
        finally:
            self.reload(before)

    def wait_for_historians(self, timeout: float = 120) -> None:
        """Until the hub finds every historian live."""
        self.wait_until(
            lambda status: all(historian["state"] == "live" for historian in status["historians"]),
            "find every historian live",
            timeout,
        )

    def session(self, person: str = PERSON, **options: Any) -> psycopg.Connection[Row]:
        connection = self.connect(user=person, **options)
        connection.prepare_threshold = None
        return connection

    @property
    def major(self) -> int:
        return int((self.data_dir / "pgdata/PG_VERSION").read_text())

    @property
    def postmaster(self) -> int:
        return int((self.data_dir / "pgdata/postmaster.pid").read_text().split()[0])

    @property
    def admin(self) -> Database:
        """The hub's own superuser, on the private socket. This path is short enough for one."""
        admin = Database()
        admin.dsn = (
            f"host=/proc/{self.postmaster}/cwd port={self.status_port + 2} dbname=historian user=pgdiode"
        )
        return admin

    def describe(self) -> Json:
        return {**super().describe(), "dsn": self.dsn}
