"""Takes a first base copy while the plant churns. No disk has a fault, so any alarm or rebuild is false."""

import contextlib
import dataclasses
import datetime
import json
import math
import os
import random
import sys
import time
from collections.abc import Iterator

from history import faults
from history.churn import Churn
from history.events import Alarm, Fault, History, Log, Mishap, Topology, now
from history.plan import Step
from history.recording import noting, recording
from lab import Lab, LabError, Load, Mirror, Options, compare, wait_for
from lab.plant import PATIENCE

_RETAIN_SECONDS = 10
_VISIT_SECONDS = 3  # The judge wants a new reader let in this soon after a mirror says that it is live.
_SMALL_MB, _TWO_FILES_MB = 100, 1200
_LEAST_SECONDS_FOR_TWO_FILES = 30
_ROWS_PER_MB = 128 * 4  # At a fillfactor of 10, which makes a large table cheaply.


@dataclasses.dataclass(frozen=True)
class Variant:
    """Any four seeds in a row have every pairing of the first two."""

    checksums: bool
    upserts: bool
    table_mb: int  # Of a table that is changed and dropped during the copy.

    @classmethod
    def of(cls, seed: int, seconds: float) -> "Variant":
        large = seed % 5 == 0 and seconds >= _LEAST_SECONDS_FOR_TWO_FILES
        return cls(seed % 2 == 1, seed % 4 >= 2, _TWO_FILES_MB if large else _SMALL_MB)


def options_for(options: Options, variant: Variant) -> Options:
    plant = {"max_wal_size": "1GB", "autovacuum_naptime": "2s", **options.primary_settings}
    return dataclasses.replace(
        options,
        checksums=options.checksums and variant.checksums,
        buffers_mb=options.buffers_mb or 128,
        primary_settings=plant,
    )


def _logged_alarms(mirror: Mirror) -> Iterator[Alarm]:
    """The logbook has even a halt that was too brief for anyone to see."""
    logbook, builds = mirror.data_dir / "logbook", 0
    for line in logbook.read_text().split("\n")[:-1] if logbook.exists() else []:
        entry = json.loads(line)
        builds += entry["event"] == "build"
        if entry["event"] in ("halt", "discard", "reseed") or (entry["event"] == "build" and builds > 1):
            at = datetime.datetime.fromisoformat(entry["time"]).timestamp()
            yield Alarm(at, mirror.name, f"{entry['event']}: {entry['text']}")


class FirstCopy:
    def __init__(self, lab: Lab, variant: Variant, seconds: float, wal_mb_s: float) -> None:
        """Only the lab's primary runs so far. The copy takes about `seconds`."""
        self._lab = lab
        self._historian = lab.historian
        self._variant = variant
        self._seconds = seconds
        self._wal_mb_s = wal_mb_s
        self._draw = random.Random(f"first copy {lab.options.seed}")
        self._log = Log(lab.directory / "faults.jsonl")
        self._log.add(Topology(len(self._historian.receivers)))
        self._alarms: dict[tuple[str, str], Alarm] = {}

    def run(self) -> History:
        h, seed, record = self._historian, self._lab.options.seed, self._lab.directory / "record.jsonl"
        # Whichever way a directory is listed, the copy reaches the busy tables only after a large one.
        self._fill("doomed", self._variant.table_mb)
        churn = Churn(h.primary, seed, self._variant.upserts)
        self._fill("ballast", _SMALL_MB)
        h.primary.sql("CHECKPOINT")
        megabytes = h.primary.value("SELECT sum(pg_database_size(oid))::float / 1e6 FROM pg_database")
        h.sender.configure({"copy.max_mb_per_s": math.ceil(megabytes / self._seconds)})

        began, first_lsn = now(), h.primary.lsn()
        with contextlib.ExitStack() as stack:
            stack.enter_context(recording(h, h.primary.dsn, record, seed))
            load = stack.enter_context(
                Load(h, wal_mb_s=self._wal_mb_s, retain_seconds=_RETAIN_SECONDS, writers=2)
            )
            self._lab.start()
            with noting(self._log, "mirrors"), churn:
                try:
                    self._until_open(churn)
                finally:
                    for mirror in h.mirrors:
                        self._log.add(Fault("empty_disk", "mirror", mirror.name, began, now()))
                    wal = h.primary.value(
                        "SELECT (pg_current_wal_lsn() - %s::pg_lsn)::float / 1e9", first_lsn
                    )
                    print(f"{now() - began:.0f} s and {wal:.2f} GB of WAL until open", file=sys.stderr)
                self._once_open(churn)
            load.finish()
        print(", ".join(f"{count} {kind}" for kind, count in sorted(churn.done.items())), file=sys.stderr)
        if not self._alarmed():
            with noting(self._log, "mirrors"):
                for database in churn.databases:
                    for difference in compare.differences(h, PATIENCE, database):
                        self._log.add(Mishap(now(), "mirrors", f"{database}: {difference}"))
        self._alarmed()
        for alarm in self._alarms.values():
            self._log.add(alarm)
        return History.load([record, self._log.path])

    def _fill(self, table: str, megabytes: int) -> None:
        self._historian.primary.sql(
            f"""CREATE TABLE {table} WITH (fillfactor = 10)
            AS SELECT id, repeat('x', 150) AS note FROM generate_series(1, {megabytes * _ROWS_PER_MB}) id"""
        )

    def _until_open(self, churn: Churn) -> None:
        h, draw = self._historian, self._draw
        h.sender.wait_until(lambda status: status["plant"]["base_copy"]["bytes"] > 0, "begin its copy")
        start = now()
        # In one seed of four, a file copy may make the sender begin again.
        churn.may_copy_files = draw.random() < 0.25
        restart_at, drop_at = (draw.uniform(0.2, end) * self._seconds for end in (1.5, 1))
        for at in sorted((restart_at, drop_at, self._seconds / 10)):
            time.sleep(max(0, start + at - now()))
            churn.may_copy_files = False
            if at == restart_at:
                self._restart(draw.choice(h.mirrors))
            elif at == drop_at:
                h.primary.sql("UPDATE doomed SET note = '' WHERE id % 1000 = 0")
                h.primary.sql("DROP TABLE doomed")
        self._until_live(PATIENCE + 3 * self._seconds)

    def _once_open(self, churn: Churn) -> None:
        """A mistake that was learnt from the copy may show only at a later check."""
        churn.may_copy_files = True
        for touching in (False, True):
            time.sleep(self._draw.uniform(0, self._seconds / 10))
            self._await_visitors()
            for mirror in self._historian.mirrors:
                self._restart(mirror, touching)
            self._until_live(PATIENCE)

    def _await_visitors(self) -> None:
        """To end a mirror before its first new reader has come would make its `live` look false."""
        since = max(fault.end for fault in History.load([self._log.path]).all(Fault))

        def visited() -> bool:
            lines = (self._lab.directory / "record.jsonl").read_text().split("\n")[:-1]
            reads = (json.loads(line) for line in lines if line.startswith('{"type":"Read"'))
            names = {read["mirror"] for read in reads if read["connected"] and read["returned"] > since}
            return len(names) == len(self._historian.mirrors)

        with contextlib.suppress(LabError):  # The judge will say so.
            wait_for(visited, "a new reader on each mirror", _VISIT_SECONDS)

    def _restart(self, mirror: Mirror, touching: bool = False) -> None:
        """With `touching`, it has to check every one of its files."""
        kind, start = "kill" if touching else self._draw.choice(["kill", "restart"]), now()
        if touching:
            mirror.kill()
            for path in mirror.data_dir.glob("db-*/pgdata/*/**/*"):
                with contextlib.suppress(FileNotFoundError):  # Its standby may still be ending.
                    os.utime(path)
            mirror.start()
        else:
            faults.inflict(mirror, Step(0, kind, "mirror", mirror.name, self._draw.random(), 0))
        self._log.add(Fault(kind, "mirror", mirror.name, start, now(), "files touched" * touching))

    def _until_live(self, patience: float) -> None:
        mirrors = self._historian.mirrors

        def live() -> bool:
            if self._alarmed():
                raise LabError("it was not waited for, after an alarm")
            for node in self._lab.processes:
                node.require_running()
            return all(mirror.status().get("state") == "live" for mirror in mirrors)

        wait_for(live, "every mirror to be live", patience, interval=0.2)

    def _alarmed(self) -> bool:
        for mirror in self._historian.mirrors:
            warnings = [Alarm(now(), mirror.name, text) for text in mirror.status().get("warnings", [])]
            for alarm in (*_logged_alarms(mirror), *warnings):
                self._alarms.setdefault((alarm.node, alarm.text), alarm)
        return bool(self._alarms)
