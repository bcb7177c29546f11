"""A stock PostgreSQL with the hub's foreign-data wrapper, configured as docs/internals/hub.md says."""

import contextlib
import re
import secrets
import shutil
import signal
import subprocess
import tomllib
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, Self

import psycopg
from psycopg import sql

from lab import build, ports
from lab.historian import Historian
from lab.node import Mirror
from lab.options import Options
from lab.primary import SUPERUSER, Postgres
from lab.site import Site
from lab.sql import Row, local_dsn

MAJORS = range(15, 20)
PERSON = "alice"
_SCRIPTS = [
    build.CHECKOUT / "src/hub/fdw" / name
    for name in ("install.sql", "survey.sql", "definitions.sql", "sync.sql")
]


def major_of(pg_bin: str) -> int:
    said = subprocess.check_output([Path(pg_bin, "pg_config"), "--version"], text=True)
    return int(re.findall(r"\d+", said)[0])


def login_of(mirror: Mirror) -> dict[str, str]:
    """The user and password of the lab's ordinary reader."""
    options = psycopg.conninfo.conninfo_to_dict(mirror.dsn)
    return {"user": options["user"], "password": options["password"]}


def wrapper_keys(historian: Historian) -> str:
    """The text of the file that a server's option `key_file` names."""
    keys = tomllib.loads(historian.key_file("hub").read_text())["channel"].values()
    return "".join(f"{key['id']} {key['hub_key']}\n" for key in reversed(keys) if "hub_key" in key)


def addresses(mirrors: Iterable[Mirror]) -> str:
    """As a server's option `mirrors` takes them."""
    each = ('"hostaddr={} port={}"'.format(*mirror.address(2).split(":")) for mirror in mirrors)
    return "{" + ",".join(each) + "}"


def options_sql(options: dict[str, str]) -> sql.Composable:
    pairs = (sql.SQL("{} {}").format(sql.Identifier(name), value) for name, value in options.items())
    return sql.SQL("OPTIONS ({})").format(sql.SQL(", ").join(pairs))


class Hub(Postgres):
    """Its `dsn` is a superuser's. Everybody reads as the lab's reader, unless `map_role` says otherwise."""

    stop_signal = signal.SIGQUIT  # It holds nothing that matters.

    def __init__(self, site: Site, port: int, pg_bin: str) -> None:
        super().__init__(site, f"hub-{port}", port, port, Options(pg_bin=pg_bin))
        self.major = major_of(pg_bin)
        self._password = secrets.token_hex(12)
        self.dsn = local_dsn(port, SUPERUSER, self._password)

    @classmethod
    @contextlib.contextmanager
    def over(
        cls, site: Site, historians: dict[str, Historian], pg_bin: str, **settings: Any
    ) -> Iterator[Self]:
        """A running hub with the tables of those historians, under those names, and the person PERSON."""
        with ports.claim() as port:
            hub = cls(site, port, pg_bin)
            hub.directory.mkdir()
            try:
                hub._create(settings)
                hub.add_person(PERSON)
                for name, historian in historians.items():
                    hub.add_historian(name, historian)
                hub.sync_tables()
                yield hub
            finally:
                hub.stop()
                shutil.rmtree(hub.home)

    def add_historian(self, name: str, historian: Historian) -> None:
        mirrors = {
            option: addresses(mirror for mirror in historian.mirrors if mirror.role == role)
            for option, role in (("mirrors", "mirror"), ("audit_mirrors", "audit-mirror"))
        }
        create = sql.SQL("CREATE SERVER {} FOREIGN DATA WRAPPER pgdiode {}")
        key_file = self.home / f"{secrets.token_hex(8)}.key"
        key_file.write_text(wrapper_keys(historian))
        self.sql(create.format(sql.Identifier(name), options_sql({**mirrors, "key_file": str(key_file)})))
        self.map_role(None, name, user="reader")

    def add_person(self, name: str) -> None:
        self.sql(sql.SQL("CREATE USER {} PASSWORD {}").format(sql.Identifier(name), self._password))

    def map_role(self, role: str | None, historian: str = "all historians", **login: str) -> None:
        """Lets a person, a group or, given None, everybody read as the plant's role that `login` names."""
        whom = sql.Identifier(role) if role else sql.SQL("PUBLIC")
        create = sql.SQL("CREATE USER MAPPING FOR {} SERVER {} {}")
        self.sql(create.format(whom, sql.Identifier(historian), options_sql(login)))

    def sync_tables(self) -> dict[str, str]:
        """The outcome for each table that had to change, and for each historian that did not answer."""
        return {row[0]: row[1] for row in self.sql("SELECT * FROM pgdiode.sync_tables()")}

    def session(self, person: str = PERSON, **options: Any) -> psycopg.Connection[Row]:
        connection = self.connect(user=person, **options)
        connection.prepare_threshold = None
        return connection

    def _create(self, settings: dict[str, Any]) -> None:
        shutil.copy(build.program(f"pgdiode-hub-pg{self.major}.so"), self.directory / "pgdiode_hub.so")
        self.initdb(self._password)
        self.configure(
            {
                "listen_addresses": self.host,
                "unix_socket_directories": "",
                "dynamic_shared_memory_type": "mmap",
                "shared_buffers": "32MB",
                "fsync": "off",
                "jit": "off",
                "timezone": "UTC",
                "max_files_per_process": 4096,
                "dynamic_library_path": f"{self.home}:$libdir",
                "shared_preload_libraries": "pgdiode_hub",
                **settings,
            }
        )
        self.start()
        self.wait_until_ready()
        for script in _SCRIPTS:
            self.sql(script.read_bytes())
        self.sql("""ALTER SERVER "all historians" OPTIONS (dbname 'postgres')""")
