"""What stands between readers and the mirrors."""

import contextlib
import time
from pathlib import Path
from typing import Self

import psycopg

from lab import ports, toml
from lab.daemon import Daemon
from lab.historian import Historian
from lab.node import Json, Mirror
from lab.site import Command
from lab.sql import Database, Row
from lab.waiting import wait_for

EXAMPLES = Path(__file__).resolve().parents[2] / "examples"
STRICT_LIMIT_S = 5
SPREADS = ["sessions", "clients"]
_FRONTEND = "frontend readers\n"
# The query of docs/readers.md.
HOW_FRESH = """SELECT current_setting('pgdiode.state') AS state, current_setting('pgdiode.reason') AS reason,
       pg_last_xact_replay_timestamp() AS data_from"""


class Port(Database):
    def __init__(self, dsn: str, number: int) -> None:
        self.number = number
        self.dsn = psycopg.conninfo.make_conninfo(dsn, port=number)


class Balancer(Daemon):
    """HAProxy, as a site file configures it. It runs within a `with` block.

    A lab's clients all have one address, so it spreads sessions. A `spread` of None is a site's default.
    So is "clients", but each connection then seems to come from another address.
    """

    def __init__(self, historian: Historian, spread: str | None = "sessions") -> None:
        self._claims = contextlib.ExitStack()
        first = self._claims.enter_context(ports.claim())
        super().__init__(historian.primary.site, f"{historian.name}-haproxy", first)
        dsn = historian.mirrors[0].dsn
        self.ordinary, self.strict, self.audit = (Port(dsn, first + i) for i in range(3))
        self.spare_port = first + 3
        self.directory.mkdir(exist_ok=True)
        (self.directory / "site.toml").write_text(toml.dumps(self._site_file(historian, spread)))
        self.site.hand_over(self.home)
        where: Command = ["--config", self.home / "site.toml", "--machine", "front", "--out", self.home]
        self.site.run([self.site.program("pgdiode"), "site", "render", *where])
        rendered = self.directory / "balancer/north.cfg"
        text = rendered.read_text().replace("/dev/log", "stderr")
        if spread == "clients":
            text = text.replace(_FRONTEND, f"{_FRONTEND}    tcp-request connection set-src rand\n")
        rendered.write_text(text)

    def command(self) -> Command:
        return ["/usr/sbin/haproxy", "-W", "-db", "-f", self.home / "balancer/north.cfg"]

    def __enter__(self) -> Self:
        self.start()
        return self

    def __exit__(self, *_: object) -> None:
        with self._claims:
            self.stop()

    def _site_file(self, historian: Historian, spread: str | None) -> Json:
        """Each mirror has a machine of its own, and its real addresses."""
        settings: Json = {
            "machine.front.address": "127.0.0.1",
            "receiver.machines": ["front"],
            "receiver.spool.quota_mb": 16,
            "balancer.machines": ["front"],
            "balancer.spread": spread,
            "historian.north.number": 1,
        }
        for use, port in (("ordinary", self.ordinary), ("strict", self.strict), ("audit", self.audit)):
            settings[f"balancer.{use}_listen"] = f"127.0.0.1:{port.number}"
        for mirror in historian.mirrors:
            kind = mirror.role.replace("-", "_")
            settings.setdefault(f"{kind}.machines", []).append(mirror.name)
            settings[f"machine.{mirror.name}.address"] = f"{mirror.name}.invalid"
            settings[f"machine.{mirror.name}.{kind}.postgres.listen"] = f"127.0.0.1:{sql_port(mirror)}"
            settings[f"machine.{mirror.name}.{kind}.status_listen"] = f"127.0.0.1:{mirror.status_port}"
        return settings


def sql_port(mirror: Mirror) -> int:
    return int(psycopg.conninfo.conninfo_to_dict(mirror.dsn)["port"])


def _reached(port: Port) -> set[int | None]:
    """The SQL ports of the mirrors that sessions, held open together, lead to. None stands for a refusal."""
    found: set[int | None] = set()
    with contextlib.ExitStack() as sessions:
        for _ in range(8):
            try:
                session = sessions.enter_context(port.connect())
                found.add(session.execute("SELECT inet_server_port()").fetchall()[0][0])
            except psycopg.OperationalError:
                found.add(None)
    return found


def wait_to_reach(port: Port, *mirrors: Mirror) -> None:
    """Until an idle port leads to just these mirrors or, with none, refuses."""
    wanted: set[int | None] = {sql_port(mirror) for mirror in mirrors} if mirrors else {None}
    wait_for(lambda: _reached(port) == wanted, f"port {port.number} to lead to {wanted}", timeout=300)


def longest_wait(port: Port, seconds: float) -> tuple[float, int]:
    """Connects over and over. Returns the longest time without a new session, and how many tries failed."""
    longest, failed = 0.0, 0
    began = last = time.monotonic()
    while last < began + seconds and time.monotonic() < began + 60:
        try:
            # libpq waits for no less than 2 s.
            with port.connect(connect_timeout=2):
                longest, last = max(longest, time.monotonic() - last), time.monotonic()
        except psycopg.OperationalError:
            failed += 1
    return max(longest, time.monotonic() - last), failed


def oldest_answer(session: psycopg.Connection[Row], since: float) -> float:
    """Asks until the session is ended. Returns how long after `since` the last answer came."""
    last = since

    def ended() -> bool:
        nonlocal last
        try:
            session.execute(HOW_FRESH)
        except psycopg.OperationalError:
            return True
        last = time.monotonic()
        return False

    wait_for(ended, "the session to be ended")
    return last - since
