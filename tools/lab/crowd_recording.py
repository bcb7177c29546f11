"""Records as much real WAL as a crowd will play."""

import hashlib
import itertools
import json
from dataclasses import dataclass
from pathlib import Path
from string import ascii_lowercase

from lab.crowd_plan import Crowd, Plant, Schedule, Stretch
from lab.historian import Historian
from lab.load import Load
from lab.primary import Primary
from lab.waiting import wait_for

PROGRAM = "pgdiode-crowd"
INITDB_ARGS = ["--wal-segsize=4"]  # Each historian ships up to one segment before the start.
PRIMARY_SETTINGS = {
    "fsync": "off",
    "autovacuum": "off",
    "checkpoint_timeout": "1d",
    "max_wal_size": "1TB",
    "max_slot_wal_keep_size": -1,
}

_SPARE_BYTES = 1_000_000  # On each side of an event, since commits differ in size.
_WAVEFORM_PERCENT = 18  # Of a flood. Their WAL does not compress.
_FASTEST_MB_S = 100


@dataclass(frozen=True)
class _Position:
    lsn: int
    commits: int

    @staticmethod
    def of(primary: Primary) -> "_Position":
        lsn = primary.value("SELECT pg_current_wal_insert_lsn() - '0/0'")
        commits = primary.value("SELECT pg_snapshot_xmax(pg_current_snapshot())::text")
        return _Position(int(lsn), int(commits))


def record_once(historian: Historian, crowd: Crowd, file: Path, kept_in: Path) -> dict[str, Schedule]:
    """As `record`, but runs with one plan play the same WAL. Both paths must be on one file system."""
    kept = kept_in / hashlib.sha256(repr(crowd).encode()).hexdigest()[:16]
    plan = kept.with_suffix(".json")
    if plan.exists():
        historian.primary.kill()
        historian.primary.wipe()
        file.hardlink_to(kept)
        return dict(json.loads(plan.read_text()))
    schedules = record(historian, crowd, file)
    kept_in.mkdir(parents=True, exist_ok=True)
    kept.unlink(missing_ok=True)
    kept.hardlink_to(file)
    plan.write_text(json.dumps(schedules))
    return schedules


def record(historian: Historian, crowd: Crowd, file: Path) -> dict[str, Schedule]:
    """Moves the primary's WAL into `file`, stops the primary, and returns each historian's schedule."""
    primary = historian.primary
    primary.sql("SELECT pg_create_physical_replication_slot('recording', true)")
    first_segment = _end_segment(primary)  # A sender reads the segment before the first that it ships.
    groups = crowd.groups()
    tables = ("readings_" + "".join(letters) for letters in itertools.product(ascii_lowercase, repeat=2))
    marks = [_record_group(historian, crowd, group, table) for group, table in zip(groups, tables)]
    last_segment = _end_segment(primary)
    primary.kill()
    with file.open("wb") as out:
        for segment in sorted((primary.data_dir / "pg_wal").glob("0" * 7 + "1" + "?" * 16)):
            if first_segment <= segment.name <= last_segment:
                out.write(segment.read_bytes())
            segment.unlink()
    primary.wipe()
    primary.site.hand_over(file)

    commits = json.loads(primary.site.run([primary.site.program(PROGRAM), "index", f"--wal={file}"]).stdout)
    schedules: dict[str, Schedule] = {}
    for group, (begin, event, end) in zip(groups, marks):
        stretch = Stretch(
            [c for c in commits if begin < c <= event], [c for c in commits if event < c <= end]
        )
        schedules |= {plant.name: crowd.schedule(plant, stretch) for plant in group}
    return schedules


def _end_segment(primary: Primary) -> str:
    """Returns its name."""
    return str(primary.value("SELECT pg_walfile_name(pg_switch_wal())"))


def _record_group(historian: Historian, crowd: Crowd, group: list[Plant], table: str) -> tuple[int, int, int]:
    """Returns where the group's stretch begins, has its event, and ends."""
    primary = historian.primary

    def write(size: float, commits: float = 0, waveform_percent: int = 0) -> _Position:
        began = _Position.of(primary)
        mb_s = min(_FASTEST_MB_S, size / 2e6)  # Slowly enough to stop near that size.
        phases = f"3600:{mb_s:.3f}:{waveform_percent}"
        shape = {"tags": 2000, "batch_rows": 200, "writers": 4}  # Commits of about 24 kB.
        with Load(historian, [], table, "", phases=phases, seed=crowd.seed, **shape) as load:

            def enough() -> bool:
                load.progress()  # It raises if the load has failed.
                now = _Position.of(primary)
                return now.lsn - began.lsn >= size and now.commits - began.commits >= commits

            wait_for(enough, f"{size / 1e6:.0f} MB of WAL", timeout=3600, interval=0.1)
            load.finish()
        return _Position.of(primary)

    begin = write(_SPARE_BYTES / 10)  # Making the tables is no part of the steady load.
    end = event = write(max(map(crowd.bytes_before, group)) + _SPARE_BYTES)
    if after := max(map(crowd.bytes_after, group)):
        size = 1.02 * after + _SPARE_BYTES
        if group[0].flood_bytes_per_s:
            end = write(size, waveform_percent=_WAVEFORM_PERCENT)
        else:
            primary.sql("CHECKPOINT")
            end = write(size, commits=size * (event.commits - begin.commits) / (event.lsn - begin.lsn))
    return begin.lsn, event.lsn, end.lsn
