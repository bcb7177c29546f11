"""scripts/soak-restarts: random stops, kills and power cuts of mirrors, with every answer checked."""

import argparse
import contextlib
import itertools
import random
import re
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

import psutil

from lab import arguments, compare, plant
from lab.daemon import end
from lab.installation import Lab
from lab.node import Mirror
from lab.options import Options
from lab.soak_workload import Reader, Writer
from lab.waiting import wait_for

# A stand-in is used once it saves a segment of replay.
INITDB_ARGS = ["--wal-segsize=1"]
PRIMARY_SETTINGS = {
    "max_prepared_transactions": 10,
    "track_commit_timestamp": "on",
    "checkpoint_timeout": "30s",
    "wal_keep_size": "128MB",
}

_MIRROR_EVENTS = ["stops"] * 3 + ["kills"] * 3 + ["power cuts"] * 2 + ["crashes of PostgreSQL"]
_PLANT_EVENTS = ["checkpoints", "silences"] * 3 + [
    "plant restarts",
    "plant crashes",
    "switchovers",
    "failovers",
]
# The first connection of a sender that begins again may soon end.
_STREAMING = """SELECT pid FROM pg_stat_replication JOIN pg_replication_slots ON active_pid = pid
    WHERE slot_name = 'pgdiode' AND state = 'streaming' AND backend_start < now() - interval '0.5 s'"""
_SECTOR_BYTES = 4096
_PATIENCE = 180


@dataclass
class Outcome:
    counts: Counter[str] = field(default_factory=Counter)
    wrong: list[str] = field(default_factory=list)
    alarms: list[str] = field(default_factory=list)  # Lines of the logs that doubt the files.


class _VolatileDisk:
    """Loses writes of a standby, as a power cut would."""

    def __init__(self, mirror: Mirror) -> None:
        self._mirror = mirror
        self._redo = b""
        self._files: dict[Path, tuple[int, bytes]] = {}

    def remember(self) -> None:
        """Call while the standby is stopped."""
        self._redo = self._read_redo()
        folders = ("base/*", "pg_xact", "pg_multixact/*", "pg_commit_ts")
        paths = [
            path for name in folders for path in self._mirror.data_dir.glob(f"db-*/pgdata/{name}/[0-9]*")
        ]
        self._files = {path: (path.stat().st_ino, path.read_bytes()) for path in paths}

    def cut_power(self, chance: random.Random) -> int:
        """Puts back half of the sectors that have changed, unless the standby has synced them since."""
        if self._read_redo() != self._redo or self._has_stand_in():
            return 0
        lost = 0
        for path, (inode, before) in self._files.items():
            if not path.exists() or path.stat().st_ino != inode or (now := path.read_bytes()) == before:
                continue
            with path.open("r+b") as file:
                for at in range(0, min(len(before), len(now)), _SECTOR_BYTES):
                    sector = before[at : at + _SECTOR_BYTES]
                    if sector != now[at : at + _SECTOR_BYTES] and chance.random() < 0.5:
                        file.seek(at)
                        file.write(sector)
                        lost += 1
        return lost

    def _has_stand_in(self) -> bool:
        """The standby of a killed mirror syncs its files, and only then gives its stand-in a version."""
        files = self._mirror.data_dir.glob("db-*/pgdata/pg_wal/pgdiode.stand-in")
        return any(any(file.read_bytes()[4:8]) for file in files)

    def _read_redo(self) -> bytes:
        return max(self._mirror.data_dir.glob("db-*/pgdata/global/pg_control")).read_bytes()[40:48]


def _strike_mirror(mirror: Mirror, events: int, seed: int, more_cuts: int) -> Counter[str]:
    chance, tearing = random.Random(f"{seed} {mirror.name}"), random.Random(seed)
    counts: Counter[str] = Counter()
    disk = _VolatileDisk(mirror)
    order: list[str] = []
    while len(order) < events:
        order += chance.sample(_MIRROR_EVENTS, len(_MIRROR_EVENTS))

    def until_a_sector_is_lost() -> Iterator[str]:
        for _ in range(more_cuts):
            if not counts["lost sectors"]:
                yield from ("stops", "power cuts")

    for event in itertools.chain(order[:events], until_a_sector_is_lost()):
        # One in six strikes a mirror that is still starting.
        if event == "crashes of PostgreSQL" or chance.random() < 5 / 6:
            mirror.wait_until(lambda _: mirror.answers(), "answer", _PATIENCE)
        time.sleep(chance.uniform(0, 1.5))
        counts[event] += 1
        if event == "crashes of PostgreSQL":
            end([process for process, title in mirror.titles().items() if "startup" in title])
            continue
        if event == "stops":
            mirror.stop()
            disk.remember()
        elif event == "kills":
            mirror.kill_alone()
        else:
            mirror.pause()
            end(mirror.processes() + _orphans(mirror))
            mirror.reboot()
            counts["lost sectors"] += disk.cut_power(tearing)
        mirror.start()
    return counts


def _orphans(mirror: Mirror) -> list[psutil.Process]:
    """The standby of a mirror that was killed may still be stopping."""
    home = str(mirror.data_dir.resolve())
    return [
        process for process in psutil.process_iter(["cwd"]) if (process.info["cwd"] or "").startswith(home)
    ]


def _strike_plant(lab: Lab, spares: list[plant.Spare], seconds: float, done: threading.Event) -> Counter[str]:
    historian, chance = lab.historian, random.Random(lab.options.seed)
    counts: Counter[str] = Counter()
    while True:
        for event in chance.sample(_PLANT_EVENTS, len(_PLANT_EVENTS)):
            if done.wait(chance.uniform(0, 2 * seconds)):
                return counts
            counts[event] += 1
            if event == "checkpoints":
                historian.primary.sql("CHECKPOINT")
            elif event == "silences":  # Later WAL would put right much that a start had got wrong.
                historian.sender.stop()
                done.wait(6)
                historian.sender.start()
            elif event.startswith("plant"):
                historian.primary.restart(crash=event == "plant crashes")
            else:
                spares.reverse()
                spares[0].follow()
                plant.fail_over(historian, spares[0], crash=event == "failovers")
            wait_for(lambda: historian.primary.sql(_STREAMING), "the sender to stream", _PATIENCE)


def _wrong_commit_times(lab: Lab, reader: Reader) -> list[str]:
    xids, times = map(list, zip(*reader.commit_times))
    query = """SELECT 'transaction ' || x || ' committed at ' || coalesce(t, 'no time')
        FROM unnest(%s::text[], %s::text[]) AS given(x, t)
        WHERE t IS DISTINCT FROM extract(epoch FROM pg_xact_commit_timestamp(x::xid))::text"""
    return [row[0] for row in lab.historian.primary.sql(query, xids, times)]


def soak(
    lab: Lab, events_per_mirror: int, seconds_between_plant_events: float, more_cuts: int = 0
) -> Outcome:
    """The lab must be up, with INITDB_ARGS and PRIMARY_SETTINGS. `more_cuts` end at a lost sector."""
    historian, seed, outcome = lab.historian, lab.options.seed, Outcome()
    spares = [plant.Spare(lab, number) for number in (1, 2)]
    historian.sender.stop()
    historian.sender.start()
    compare.install_amcheck(historian)
    writers = [Writer(historian, number, seed) for number in range(5)]
    historian.sync()
    commit_times = historian.primary.value("SHOW track_commit_timestamp") == "on"
    readers = [Reader(mirror, writers, commit_times) for mirror in historian.mirrors]
    done = threading.Event()
    with contextlib.ExitStack() as stack:
        for spare in spares:
            stack.callback(spare.kill)
        with ThreadPoolExecutor(len(writers) + 2 * len(readers) + 1) as pool:
            clients = [pool.submit(w.run, done) for w in writers] + [
                pool.submit(r.run, done) for r in readers
            ]
            upheavals = pool.submit(_strike_plant, lab, spares, seconds_between_plant_events, done)
            try:
                for counts in pool.map(
                    lambda m: _strike_mirror(m, events_per_mirror, seed, more_cuts), historian.mirrors
                ):
                    outcome.counts += counts
                wait_for(
                    lambda: all(m.answers() for m in historian.mirrors), "all mirrors to answer", _PATIENCE
                )
            finally:
                done.set()
                outcome.counts += upheavals.result()
            for client in clients:
                client.result()
        for (name,) in historian.primary.sql("SELECT gid FROM pg_prepared_xacts"):
            historian.primary.sql(f"ROLLBACK PREPARED '{name}'")
        outcome.wrong += compare.differences(historian, _PATIENCE)
        for reader, mirror in zip(readers, historian.mirrors):
            outcome.wrong += reader.wrong + compare.corruption(mirror)
            outcome.wrong += _wrong_commit_times(lab, reader) if commit_times else []
            outcome.counts["answers"] += reader.answers
    for writer in writers:
        outcome.counts += writer.counts
    logs = "".join(mirror.log() for mirror in historian.mirrors)
    outcome.counts["distinct stand-ins"] = len(
        set(re.findall("resumes at the stand-in checkpoint (.*)", logs))
    )
    outcome.counts["checks beside replay"] = logs.count("changed, beside replay")
    outcome.counts["rebuilds"] = logs.count("its database cannot be trusted")
    outcome.alarms = re.findall(
        ".*(?:cannot be trusted|was refused page|from the plant's checkpoint|PANIC).*", logs
    )
    return outcome


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/soak-restarts", description=__doc__)
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--pg-bin", nargs="+", default=[Options.pg_bin], help="it runs on each in turn")
    parser.add_argument("--events", type=int, default=30, help="for each mirror, on each PostgreSQL")
    parser.add_argument("--plant-seconds", type=float, default=10, help="between the plant's own events")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--no-checksums", action="store_true")
    args = parser.parse_args()

    total: Counter[str] = Counter()
    for seed, pg_bin in enumerate(args.pg_bin, args.seed):
        options = Options(
            receivers=1,
            mirrors=2,
            audit_mirrors=1,
            buffers_mb=16,
            spool_mb=512,
            seed=seed,
            pg_bin=pg_bin,
            checksums=not args.no_checksums,
            initdb_args=INITDB_ARGS,
            primary_settings={**PRIMARY_SETTINGS, "track_commit_timestamp": seed % 2},
        )
        with Lab.up(args.dir, options) as lab:
            outcome = soak(lab, args.events, args.plant_seconds)
        print(f"{pg_bin}, seed {seed}: {dict(sorted(outcome.counts.items()))}", flush=True)
        if outcome.wrong or outcome.alarms:
            print(*outcome.wrong[:20], *outcome.alarms[:20], f"The logs are in {args.dir}", sep="\n")
            return 1
        total.update(outcome.counts)
    print(*(f"{count:10} {name}" for name, count in sorted(total.items())), "No answer was wrong", sep="\n")
    return 0


if __name__ == "__main__":
    arguments.run(main)
