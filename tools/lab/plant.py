"""What a plant's administrators do to it: failovers, restores and clones."""

import contextlib
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Self

import psutil
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from lab import ports
from lab.daemon import Daemon
from lab.historian import Historian
from lab.installation import Lab
from lab.node import Node
from lab.primary import Postgres, Primary
from lab.site import Command
from lab.waiting import LabError, wait_for

PATIENCE = 120  # For what has no promised time, on a small and busy machine.

# Ports are counted down from the end of the historian's block, which no node of a small lab reaches.
# The first two are for standbys.
_ALONE, _CLONE, _CLONES_SENDER = 3, 4, 5

# About 110 MB of WAL with no time and no chance in it, which packs well.
_IMPORT = """CREATE TABLE imported AS
SELECT i, repeat(encode(sha512(i::text::bytea), 'hex'), 7) AS noise FROM generate_series(1, 120000) AS i"""


def _first_port(lab: Lab) -> int:
    return lab.historian.primary.port - lab.historian.primary.port % ports.BLOCK


def _free_port(lab: Lab, number: int) -> int:
    return _first_port(lab) + ports.BLOCK - number


def has_extension(pg_bin: str, name: str) -> bool:
    share = subprocess.check_output([Path(pg_bin, "pg_config"), "--sharedir"], text=True).strip()
    return Path(share, "extension", f"{name}.control").exists()


def with_port(dsn: str, port: int) -> str:
    """Adds another server to those that `dsn` tries."""
    known = conninfo_to_dict(dsn)
    return make_conninfo(dsn, host=f"{known['host']},{Daemon.host}", port=f"{known['port']},{port}")


class _Relative(Primary):
    """A server with the primary's roles, on a port of its own."""

    def __init__(self, lab: Lab, name: str, number: int) -> None:
        self._historian = lab.historian
        primary, port = lab.historian.primary, _free_port(lab, number)
        Postgres.__init__(self, lab.site, name, _first_port(lab), port, lab.options)
        self.dsn = make_conninfo(primary.dsn, port=port)
        self.sender_dsn = make_conninfo(primary.sender_dsn, port=port)

    def catch_up(self) -> None:
        lsn = self._historian.primary.lsn()
        query = "SELECT pg_last_wal_replay_lsn() >= %s::pg_lsn"
        wait_for(lambda: bool(self.value(query, lsn)), f"{self.name} to replay {lsn}", PATIENCE)


class Spare(_Relative):
    """A streaming standby that can take the primary's place. The sender knows of it from its next start."""

    def __init__(self, lab: Lab, number: int) -> None:
        super().__init__(lab, f"h1-spare-{number}", number)
        for sender in lab.historian.senders:
            sender.configure({"primary.conninfo": with_port(sender.config()["primary.conninfo"], self.port)})
        self._unaware = {sender.pid for sender in lab.historian.senders}

    def follow(self) -> None:
        """Gives a sender that knows of it a few seconds to make its slot there."""
        self.wipe()
        self.clone(self._historian.primary)
        self.configure({"synchronous_standby_names": ""})
        self.start()
        self.wait_until_ready()
        aware = sum(sender.pid not in (None, *self._unaware) for sender in self._historian.senders)
        slots = "SELECT count(*) FROM pg_replication_slots"
        with contextlib.suppress(LabError):
            wait_for(lambda: int(self.value(slots)) >= aware, f"the senders' slots on {self.name}", 15)

    def become_synchronous(self) -> None:
        primary = self._historian.primary
        reload(primary, synchronous_standby_names="walreceiver")
        query = "SELECT bool_or(sync_state = 'sync') FROM pg_stat_replication"
        wait_for(lambda: bool(primary.value(query)), f"{self.name} to be synchronous", PATIENCE)

    def promote(self) -> None:
        """Starts it first if need be."""
        if not self.running:
            start(self)
        # Not pg_promote(), whose own snapshot would hold up the replay that it waits for.
        self.site.run([self.bin_dir / "pg_ctl", "promote", "-D", self.home / "data", f"--timeout={PATIENCE}"])
        self._historian.primary = self


class StockStandby(_Relative):
    """A streaming standby that is never promoted, and that no sender knows of."""

    def __init__(self, lab: Lab) -> None:
        super().__init__(lab, "h1-stock", _ALONE)
        self.clone(lab.historian.primary)
        start(self)

    def catch_up(self) -> None:
        """PostgreSQL panics if a promotion upstream cuts off a record that crosses a segment's end."""
        lsn = self._historian.primary.lsn()

        def has_replayed() -> bool:
            if not self.running and 'PANIC:  could not open file "pg_wal/' in self.log_tail(10):
                start(self)
            return bool(self.value("SELECT pg_last_wal_replay_lsn() >= %s::pg_lsn", lsn))

        wait_for(has_replayed, f"{self.name} to replay {lsn}", PATIENCE)

    def follow(self, spare: Spare) -> None:
        """Call once the spare has been made, and before it is promoted."""
        self.catch_up()
        spare.sql("SELECT pg_create_physical_replication_slot('h1_stock', true)")
        with (self.data_dir / "postgresql.auto.conf").open("a") as file:
            print(f"primary_conninfo = '{spare.sender_dsn}'", file=file)
        self.sql("SELECT pg_reload_conf()")


def start(server: Postgres) -> None:
    server.start()
    server.wait_until_ready()


def reload(primary: Primary, **settings: Any) -> None:
    primary.configure(settings)
    primary.sql("SELECT pg_reload_conf()")


def recycle_wal(primary: Primary) -> None:
    for _ in range(4):
        primary.sql("SELECT pg_logical_emit_message(true, 'test', ''), pg_switch_wal()")
        primary.sql("CHECKPOINT")


def drop_slot(primary: Primary) -> None:
    """For when the sender has stopped."""
    wait_for(lambda: not primary.value("SELECT bool_or(active) FROM pg_replication_slots"), "a free slot")
    ours = "pg_replication_slots WHERE slot_name ~ '^pgdiode(_2)?(_for_repair)?$'"
    primary.sql(f"SELECT pg_drop_replication_slot(slot_name) FROM {ours}")


def walsender(primary: Primary) -> psutil.Process:
    """The primary's process that streams to the sender."""
    query = "SELECT coalesce(max(active_pid), 0) FROM pg_replication_slots WHERE slot_name = 'pgdiode'"
    with primary.connect() as connection:
        pid: int = wait_for(
            lambda: int(connection.execute(query).fetchall()[0][0]), "the sender to stream", PATIENCE, 0.002
        )
    return psutil.Process(pid)


def fail_over(historian: Historian, spare: Spare, crash: bool) -> None:
    """The standby has all that was shipped."""
    if crash:
        walsender(historian.primary).suspend()
        spare.catch_up()
        historian.primary.kill()
    else:
        historian.primary.stop()
    spare.promote()


def fail_over_while_commits_wait(historian: Historian, spare: Spare, seconds: float) -> None:
    """The synchronous standby is cut off for this long, and never gets what the primary wrote meanwhile."""
    spare.pause()
    time.sleep(seconds)
    spare.kill()
    historian.primary.kill()
    spare.promote()


class _Alone(_Relative):
    def command(self) -> Command:
        return [*super().command(), "--autovacuum=off", "--max-wal-size=4GB"]


@contextlib.contextmanager
def alone(lab: Lab, server: Primary) -> Iterator[Primary]:
    """Runs a stopped server where no client or sender finds it, so the same SQL writes the same WAL."""
    hidden = _Alone(lab, server.name, _ALONE)
    start(hidden)
    try:
        yield hidden
    finally:
        hidden.stop()


def import_rows(server: Primary) -> tuple[str, str]:
    """Returns where the import's WAL begins and ends."""
    begin = server.lsn()
    server.sql(_IMPORT)
    end = server.lsn()
    server.sql("DROP TABLE imported")
    return begin, end


def ship_part_of_import(historian: Historian, begin: str) -> None:
    """Starts the primary, and holds its WAL back once over two segments of the import have gone out."""
    start(historian.primary)
    process = walsender(historian.primary)
    query = "SELECT sent_lsn > %s::pg_lsn + 40e6 FROM pg_stat_replication WHERE pid = %s"
    with historian.primary.connect() as connection:

        def far_enough() -> bool:
            process.resume()
            time.sleep(0.002)
            process.suspend()
            return bool(connection.execute(query, (begin, process.pid)).fetchall()[0][0])

        wait_for(far_enough, "part of the import to be sent", PATIENCE, interval=0.002)
    historian.wait_for_lsn(historian.primary.value("SELECT (%s::pg_lsn + 36e6)::text", begin), PATIENCE)


class Clone:
    """A second plant, with the first one's key and with its disks as they are now. It runs in a `with`."""

    def __init__(self, lab: Lab) -> None:
        h = lab.historian
        self.primary = _Relative(lab, "h1-clone", _CLONE)
        self.sender = Node(
            lab.site, "h1-clone-sender", _first_port(lab), "sender", _free_port(lab, _CLONES_SENDER)
        )
        own = {"data_dir": str(self.sender.home / "data"), "status_listen": self.sender.address(0)}
        self.sender.configure({**h.sender.config(), **own, "primary.conninfo": self.primary.sender_dsn})
        self.primary.directory.mkdir(exist_ok=True)
        pairs: list[tuple[Daemon, Daemon]] = [(h.primary, self.primary), (h.sender, self.sender)]
        with h.primary.frozen(), h.sender.frozen():
            for original, copy in pairs:
                copy.wipe()
                subprocess.run(["cp", "-aT", original.data_dir, copy.data_dir], check=True)
        (self.primary.data_dir / "postmaster.pid").unlink(missing_ok=True)

    def __enter__(self) -> Self:
        start(self.primary)
        self.sender.start()
        return self

    def __exit__(self, *_: object) -> None:
        for node in (self.sender, self.primary):
            node.kill()
            node.wipe()
