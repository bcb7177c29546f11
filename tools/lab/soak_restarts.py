"""scripts/soak-restarts: random stops, kills and power cuts of mirrors, with every answer checked."""

import argparse
import contextlib
import functools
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
from typing import Any

from lab import arguments, compare, plant, stock_files
from lab.daemon import end
from lab.installation import Lab
from lab.node import Mirror
from lab.options import Options
from lab.power import VolatileDisk
from lab.soak_workload import Indexer, Reader, Writer
from lab.waiting import wait_for

# A stand-in is used once it saves a segment of replay.
INITDB_ARGS = ["--wal-segsize=1"]
PRIMARY_SETTINGS = {
    "max_prepared_transactions": 10,
    "track_commit_timestamp": "on",
    "checkpoint_timeout": "30s",
    "wal_keep_size": "128MB",
}
MIRROR_CONFIG = {"mirror": {"postgres.waypoint_mb": 1}, "audit-mirror": {"postgres.waypoint_mb": 4}}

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
_RELATIONS = """SELECT pg_relation_filepath(oid) FROM pg_class
    WHERE relname LIKE 'soak%' AND relkind IN ('r', 'i') AND relpersistence = 'p'"""
_AT_WAYPOINT = "replay resumes at the waypoint"
_UNUSED = "waypoints unused for no stated cause"
_ALARMS = ".*(?:cannot be trusted|was refused page|from the plant's checkpoint|PANIC).*"
# The soak's own signal is 9, after which the postmaster exits with no other complaint.
_DEATHS = r".*(?:terminated by signal (?!9)|startup process .* exited with exit code).*"
# Just after a promotion the WAL may lack the image of a page that a power cut has torn.
_TORN = r"cannot be trusted: \S+ fails its checksum at page"
_PATIENCE = 180


@dataclass(frozen=True)
class Plan:
    events: int  # For each mirror.
    plant_seconds: float  # Between the plant's own events.
    extra_cuts: int = 0  # Power cuts that are added to each round of nine events.
    more_cuts: int = 0  # At most so many follow, until one has torn a page and a start has used a waypoint.
    # A promoted server's own redo point is older than the last checkpoint, as on a real plant. A power cut
    # may then cost a repair or a rebuild.
    late_restartpoints: bool = False


@dataclass
class Outcome:
    counts: Counter[str] = field(default_factory=Counter)
    wrong: list[str] = field(default_factory=list)
    alarms: list[str] = field(default_factory=list)  # Lines of the logs that doubt the files.


def _strike_mirror(mirror: Mirror, disk: VolatileDisk, plan: Plan, seed: int) -> Counter[str]:
    chance, tearing = random.Random(f"{seed} {mirror.name}"), random.Random(seed)
    counts: Counter[str] = Counter()
    kinds = _MIRROR_EVENTS + ["power cuts"] * plan.extra_cuts
    order: list[str] = []
    starts: list[tuple[int, bool]] = []  # Where each begins in the log, and whether it had a waypoint.
    while len(order) < plan.events:
        order += chance.sample(kinds, len(kinds))

    def until_a_waypoint_is_used() -> Iterator[str]:
        for _ in range(plan.more_cuts):
            if not (counts["torn pages"] and _AT_WAYPOINT in mirror.log()):
                yield "power cuts"

    for event in itertools.chain(order[: plan.events], until_a_waypoint_is_used()):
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
        elif event == "kills":
            mirror.kill_alone()
        if event == "power cuts" or chance.random() < 1 / 4:  # A stop need not have synced anything.
            counts += disk.cut_power(tearing)
        # The standby of a killed mirror is still stopping, and removes its waypoint as it does.
        starts.append((len(mirror.log()), event != "kills" and _has_a_waypoint(mirror)))
        mirror.start()
    log = mirror.log()
    for (begin, had_waypoint), (until, _) in itertools.pairwise([*starts, (len(log), False)]):
        counts[_UNUSED] += had_waypoint and _ignores_its_waypoint(log[begin:until])
    return counts


def _has_a_waypoint(mirror: Mirror) -> bool:
    return any(mirror.data_dir.glob("db-*/pgdata/pg_wal/pgdiode.waypoint"))


def _has_a_waypoint_or_says_why(mirror: Mirror, status: dict[str, Any]) -> bool:
    return _has_a_waypoint(mirror) or "no recent waypoint" in str(status.get("warnings"))


def _ignores_its_waypoint(log: str) -> bool:
    """Whether the log's first start became consistent from the plant's checkpoint, and did not say why."""
    start, consistent, _ = log.partition("consistent recovery state reached")
    return bool(consistent) and not re.search(
        "replay resumes at|does not resume at its waypoint, because", start
    )


@contextlib.contextmanager
def _hold_restartpoints(spare: plant.Spare) -> Iterator[None]:
    """As if it were in the middle of one, which also delays its first checkpoint as a primary."""
    checkpointer = spare.process_titled("checkpointer")
    checkpointer.suspend()
    try:
        yield
    finally:
        checkpointer.resume()


def _strike_plant(
    lab: Lab, spares: list[plant.Spare], stock: plant.StockStandby, plan: Plan, done: threading.Event
) -> Counter[str]:
    historian, chance = lab.historian, random.Random(lab.options.seed)
    counts: Counter[str] = Counter()
    while True:
        for event in chance.sample(_PLANT_EVENTS, len(_PLANT_EVENTS)):
            if done.wait(chance.uniform(0, 2 * plan.plant_seconds)):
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
                stock.follow(spares[0])
                held = _hold_restartpoints(spares[0]) if plan.late_restartpoints else contextlib.nullcontext()
                with held:
                    if plan.late_restartpoints:
                        historian.primary.sql("CHECKPOINT")
                    plant.fail_over(historian, spares[0], crash=event == "failovers")
                    done.wait(plan.plant_seconds if plan.late_restartpoints else 0)
            wait_for(lambda: historian.primary.sql(_STREAMING), "the sender to stream", _PATIENCE)


def _wrong_commit_times(lab: Lab, reader: Reader) -> list[str]:
    xids, times = map(list, zip(*reader.commit_times))
    query = """SELECT 'transaction ' || x || ' committed at ' || coalesce(t, 'no time')
        FROM unnest(%s::text[], %s::text[]) AS given(x, t)
        WHERE t IS DISTINCT FROM extract(epoch FROM pg_xact_commit_timestamp(x::xid))::text"""
    return [row[0] for row in lab.historian.primary.sql(query, xids, times)]


def _compare_files(lab: Lab, stock: plant.StockStandby, outcome: Outcome) -> None:
    """Stops the mirrors and the stock standby, each at a restartpoint after the plant's last change."""
    historian, primary = lab.historian, lab.historian.primary
    plant.reload(primary, autovacuum="off")
    vacuums = "SELECT FROM pg_stat_activity WHERE backend_type LIKE 'autovacuum%'"
    wait_for(lambda: not primary.sql(vacuums), "autovacuum to end", _PATIENCE)
    paths = [path for (path,) in primary.sql(_RELATIONS)]
    next_xid = int(primary.value("SELECT pg_snapshot_xmin(pg_current_snapshot())::text"))
    primary.sql("CHECKPOINT")
    historian.sync(_PATIENCE)
    stock.catch_up()
    stock.stop()
    for mirror in historian.mirrors:
        mirror.stop()
        pgdata = max(mirror.data_dir.glob("db-*/pgdata"))
        outcome.wrong += stock_files.differences(
            stock.data_dir, pgdata, paths, next_xid, lab.options.checksums, outcome.counts
        )


def soak(lab: Lab, plan: Plan) -> Outcome:
    """The lab must be up, with INITDB_ARGS, PRIMARY_SETTINGS and MIRROR_CONFIG."""
    historian, seed, outcome = lab.historian, lab.options.seed, Outcome()
    spares = [plant.Spare(lab, number) for number in (1, 2)]
    historian.sender.stop()
    historian.sender.start()
    compare.install_amcheck(historian)
    done = threading.Event()
    with contextlib.ExitStack() as stack:
        stock = plant.StockStandby(lab)
        for server in (*spares, stock):
            stack.callback(server.kill)
        writers = [Writer(historian, number, seed) for number in range(5)]
        indexer = Indexer(historian, seed)
        historian.sync()
        commit_times = historian.primary.value("SHOW track_commit_timestamp") == "on"
        readers = [Reader(mirror, writers, commit_times) for mirror in historian.mirrors]
        disks = []
        for mirror in historian.mirrors:
            mirror.stop()
            disks.append(stack.enter_context(VolatileDisk.of(mirror)))
            mirror.start()
        with ThreadPoolExecutor(len(writers) + 2 * len(readers) + 2) as pool:
            clients = [pool.submit(w.run, done) for w in writers] + [
                pool.submit(r.run, done) for r in readers
            ]
            clients.append(pool.submit(indexer.run, done))
            upheavals = pool.submit(_strike_plant, lab, spares, stock, plan, done)
            try:
                for counts in pool.map(
                    lambda mirror, disk: _strike_mirror(mirror, disk, plan, seed), historian.mirrors, disks
                ):
                    outcome.counts += counts
                wait_for(
                    lambda: all(m.answers() for m in historian.mirrors), "all mirrors to answer", _PATIENCE
                )
                for mirror in historian.mirrors:
                    mirror.wait_until(
                        functools.partial(_has_a_waypoint_or_says_why, mirror), "make a waypoint", _PATIENCE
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
        _compare_files(lab, stock, outcome)
    for writer in writers:
        outcome.counts += writer.counts
    logs = "".join(mirror.log() for mirror in historian.mirrors)
    outcome.counts["distinct stand-ins"] = len(
        set(re.findall("resumes at the stand-in checkpoint (.*)", logs))
    )
    outcome.counts["starts at a waypoint"] = logs.count(_AT_WAYPOINT)
    outcome.counts["checks beside replay"] = logs.count("changed, beside replay")
    outcome.counts["repairs"] = len(re.findall(r"replaced \d+ pages", logs))
    outcome.counts["rebuilds"] = logs.count("built a database") - len(historian.mirrors)
    outcome.alarms = re.findall(f"{_ALARMS}|{_DEATHS}", logs)
    if plan.late_restartpoints and outcome.counts["switchovers"] + outcome.counts["failovers"]:
        outcome.alarms = [line for line in outcome.alarms if not re.search(_TORN, line)]
    if outcome.counts[_UNUSED]:
        outcome.alarms.append(f"{outcome.counts[_UNUSED]} {_UNUSED}")
    return outcome


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/soak-restarts", description=__doc__)
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--pg-bin", nargs="+", default=[Options.pg_bin], help="it runs on each in turn")
    parser.add_argument("--events", type=int, default=30, help="for each mirror, on each PostgreSQL")
    parser.add_argument("--plant-seconds", type=float, default=10, help="between the plant's own events")
    parser.add_argument("--extra-cuts", type=int, default=0, help="power cuts to add to each nine events")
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
            config=MIRROR_CONFIG,
            primary_settings={**PRIMARY_SETTINGS, "track_commit_timestamp": seed % 2},
        )
        with Lab.up(args.dir, options) as lab:
            outcome = soak(
                lab, Plan(args.events, args.plant_seconds, args.extra_cuts, late_restartpoints=True)
            )
        print(f"{pg_bin}, seed {seed}: {dict(sorted(outcome.counts.items()))}", flush=True)
        if outcome.wrong or outcome.alarms:
            print(*outcome.wrong[:20], *outcome.alarms[:20], f"The logs are in {args.dir}", sep="\n")
            return 1
        total.update(outcome.counts)
    print(*(f"{count:10} {name}" for name, count in sorted(total.items())), "No answer was wrong", sep="\n")
    return 0


if __name__ == "__main__":
    arguments.run(main)
