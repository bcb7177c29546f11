"""What stands between readers and the mirrors, run from the files in examples/."""

import contextlib
import re
import shutil
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Self

import psycopg

from lab import ports
from lab.daemon import Daemon
from lab.historian import Historian
from lab.node import Mirror
from lab.site import Command
from lab.sql import Database, Row
from lab.waiting import LabError, wait_for

EXAMPLES = Path(__file__).resolve().parents[2] / "examples"
INSTALLED_EXAMPLES = "/usr/share/pgdiode/examples"
STRICT_LIMIT_S = 5
# The query of docs/readers.md.
HOW_FRESH = """SELECT current_setting('pgdiode.state') AS state, current_setting('pgdiode.reason') AS reason,
       pg_last_xact_replay_timestamp() AS data_from"""


class Port(Database):
    def __init__(self, dsn: str, number: int) -> None:
        self.number = number
        self.dsn = psycopg.conninfo.make_conninfo(dsn, port=number)


class Balancer(Daemon):
    """HAProxy, for up to three live mirrors and an audit mirror. It runs within a `with` block."""

    def __init__(self, historian: Historian) -> None:
        self._claims = contextlib.ExitStack()
        first = self._claims.enter_context(ports.claim())
        super().__init__(historian.primary.site, f"{historian.name}-haproxy", first)
        dsn = historian.mirrors[0].dsn
        self.ordinary, self.strict, self.audit = (Port(dsn, first + i) for i in range(3))
        self.spare_port = first + 3
        self.directory.mkdir(exist_ok=True)
        shutil.copy(EXAMPLES / "haproxy-cancel.lua", self.directory)
        (self.directory / "haproxy.cfg").write_text("".join(self._configuration(historian)))

    def command(self) -> Command:
        return ["/usr/sbin/haproxy", "-W", "-db", "-f", self.home / "haproxy.cfg"]

    def __enter__(self) -> Self:
        self.start()
        return self

    def __exit__(self, *_: object) -> None:
        with self._claims:
            self.stop()

    def _configuration(self, historian: Historian) -> Iterator[str]:
        """The example, with nothing changed but addresses and paths."""
        live = [mirror for mirror in historian.mirrors if mirror.role == "mirror"]
        if len(live) > 3 or len(historian.mirrors) > len(live) + 1:
            raise LabError("examples/haproxy.cfg is for three live mirrors and one audit mirror")
        mirrors = {f"north-{i + 1}": mirror for i, mirror in enumerate(live)}
        mirrors |= {"north-audit": mirror for mirror in historian.mirrors[len(live) :]}
        binds = {"5432": self.ordinary, "5434": self.strict, "5435": self.audit}
        for line in (EXAMPLES / "haproxy.cfg").read_text().splitlines(keepends=True):
            if server := re.search(r"(north-\w+)\.example\.com:5433", line):
                if mirror := mirrors.get(server[1]):
                    line = line.replace("port 6192", f"port {mirror.status_port}")
                    yield line.replace(server[0], f"127.0.0.1:{sql_port(mirror)}")
            else:
                line = re.sub(r"bind :(\d+)", lambda bind: f"bind 127.0.0.1:{binds[bind[1]].number}", line)
                yield line.replace("/dev/log", "stderr").replace(INSTALLED_EXAMPLES, str(self.home))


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
