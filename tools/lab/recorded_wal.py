"""Records a plant's WAL once, and replays it on standbys with and without pgdiode's libraries."""

import contextlib
import filecmp
import itertools
import os
import shutil
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from lab import ports
from lab.options import Options
from lab.pacer import paced
from lab.primary import Postgres, Primary
from lab.site import Site
from lab.waiting import wait_for

# Those of a mirror's settings that bear on replay. The stock standby has all but the background writer,
# which gains it nothing.
STOCK = {
    "wal_init_zero": "off",
    "bgwriter_lru_maxpages": 0,
    "checkpoint_timeout": "1min",
    "max_wal_size": "1TB",
}
OURS = {
    **STOCK,
    "bgwriter_delay": "10ms",
    "bgwriter_lru_maxpages": 5000,
    "bgwriter_flush_after": 0,
}
# Everything that replay writes, but for pg_control.
_REPLAYED = ("base", "global", "pg_xact", "pg_multixact", "pg_commit_ts", "pg_twophase", "pg_tblspc")


@dataclass(frozen=True)
class Cost:
    wal_bytes: int
    seconds: float
    cpu_seconds: dict[str, float]  # By process: "startup", "walreceiver" and "others".
    backlog_p99_bytes: int  # Received, and not yet replayed.


class Recording:
    """A copy of `primary` as it is now. What it then writes, until `finish`, can be replayed many times."""

    def __init__(self, primary: Primary, options: Options) -> None:
        self._primary, self._options = primary, options
        self._site: Site = primary.site
        self._ports = itertools.cycle(range(primary.port + 1, primary.port + ports.BLOCK))
        self._major = int(primary.value("SHOW server_version_num")) // 10000
        primary.sql("ALTER SYSTEM SET max_slot_wal_keep_size = -1")
        primary.sql("SELECT pg_reload_conf()")
        self._base = self._server("base")
        self._base.clone(primary)  # Its slot keeps the WAL.
        self._start = self._end = primary.lsn()

    def finish(self) -> None:
        """Nothing more may change a page, or two replays would differ."""
        self._primary.sql("ALTER SYSTEM SET autovacuum = off")
        self._primary.restart()  # Its checkpoint lets a standby write out every page when it stops.
        self._end = self._primary.lsn()

    @contextlib.contextmanager
    def standby(self, name: str, settings: dict[str, Any], ours: bool = False) -> Iterator[Postgres]:
        """A server that is ready to start, with our libraries if `ours`. Its files are removed at the end."""
        server = self._server(name)
        try:
            shutil.copytree(self._base.data_dir, server.data_dir)
            self._aim(server, self._primary.port)
            server.configure({"recovery_prefetch": "off"} if self._major >= 15 else {})
            server.configure({"wal_receiver_status_interval": 1, **settings})
            if ours:
                server.preload(self._site.program("pgdiode-shim.so"))
                extension = self._site.program(f"pgdiode-pg{self._major}.so")
                server.configure({"shared_preload_libraries": str(extension)})
            yield server
        finally:
            server.kill()
            server.wipe()

    def replay(self, server: Postgres, bytes_per_second: float | None = None) -> Cost:
        """Runs it to the end of the WAL, and stops it. No session enters, since one would set hint bits."""
        query = """SELECT replay_lsn >= %s, (write_lsn - replay_lsn)::bigint FROM pg_stat_replication
                   WHERE application_name = %s AND write_lsn - replay_lsn IS NOT NULL"""
        backlogs: list[int] = []
        with self._primary.connect() as plant, contextlib.ExitStack() as stack:

            def done() -> bool:
                server.require_running()
                rows = plant.execute(query, (self._end, server.name)).fetchall()
                backlogs.extend(backlog for _, backlog in rows)
                return any(at_end for at_end, _ in rows)

            if bytes_per_second:
                self._aim(server, stack.enter_context(paced(self._primary.port, bytes_per_second)))
            server.start()
            began = time.monotonic()
            wait_for(done, f"{server.name} to replay the WAL", 3600)
            seconds = time.monotonic() - began
        cpu = {"startup": 0.0, "walreceiver": 0.0, "others": 0.0}
        for process, title in server.titles().items():
            cpu[next((name for name in cpu if name in title), "others")] += sum(process.cpu_times()[:2])
        server.stop(timeout=600)
        shutil.rmtree((server.data_dir / "pg_wal").resolve())
        wal_bytes = int(self._primary.value("SELECT %s::pg_lsn - %s::pg_lsn", self._end, self._start))
        return Cost(wal_bytes, seconds, cpu, sorted(backlogs)[len(backlogs) * 99 // 100])

    def _aim(self, server: Postgres, port: int) -> None:
        connection = f"{self._primary.sender_dsn} port={port} application_name={server.name}"
        (server.data_dir / "postgresql.auto.conf").write_text(f"primary_conninfo = '{connection}'\n")

    def _server(self, name: str) -> Postgres:
        return Postgres(self._site, name, self._primary.port, next(self._ports), self._options)


def _replayed_files(server: Postgres) -> set[Path]:
    return {
        Path(directory, name).relative_to(server.data_dir)
        for top in _REPLAYED
        for directory, _, names in os.walk(server.data_dir / top, followlinks=True)
        for name in names
        if name != "pg_control"
    }


def compare(one: Postgres, other: Postgres) -> tuple[int, list[str]]:
    """How many files two stopped standbys have, and those that differ by a byte or that one lacks."""

    def equal(path: Path) -> bool:
        first, second = one.data_dir / path, other.data_dir / path
        # A free-space map is a hint that no standby reads. Stock ones, too, lose changes to it by eviction.
        if path.name.endswith("_fsm"):
            return first.stat().st_size == second.stat().st_size
        return filecmp.cmp(first, second, shallow=False)

    ones, others = _replayed_files(one), _replayed_files(other)
    unequal = {path for path in ones & others if not equal(path)}
    return len(ones | others), sorted(map(str, unequal | (ones ^ others)))
