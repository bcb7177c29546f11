"""scripts/chaos: random, overlapping faults on a lab under load, and then the judge."""

import argparse
import contextlib
import dataclasses
import functools
import itertools
import random
import sys
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from history import faults, first_copy, hub_lab, restores, usage
from history.copies import DAY_SECONDS
from history.events import Fault, History, Log, Mishap, Role, ShutOut, Topology, now
from history.judge import Judge
from history.plan import ONE_OF_TWO, Step, Storm, draw_plan, draw_twin_storm, draw_upheavals, interleave
from history.recording import noting, recording
from history.report import pronounce
from history.rotation import Rotation
from history.scene import Scene
from history.upheavals import UPHEAVALS
from lab import Historian, Lab, LabError, Load, Options, arguments, compare, wait_for
from lab.daemon import Daemon
from lab.front import SPREADS, Balancer
from lab.hub import Hub
from lab.node import Json
from lab.plant import Spare, with_port

PATIENCE = 120  # Seconds in which every mirror must be live again after a storm.
_WHOLE_READ_SECONDS = 2.5
_RESTORES = 24
_TWINS_REST_SECONDS = 2  # For a spare that has just come back to catch up.
# These take hold of the one process that streams.
_FOR_ONE_SENDER = ("fork_in_import", "fork_in_import_with_sender")

# The standard link, with a tenth of its 2% loss turned into damage, and with replays.
_LINK = "--loss-percent=1.8 --damage-percent=0.1 --truncate-percent=0.1 --replay-percent=1".split()


def stressed(options: Options) -> Options:
    """Makes checkpoints and base copies frequent, so that faults land in them."""
    sender: Json = {"copy.every_hours": 0.03, **options.config.get("sender", {})}
    mirror: Json = {"postgres.shared_buffers_mb": 128, **options.config.get("mirror", {})}
    plant = {"shared_buffers": "128MB", "max_wal_size": "256MB", "history.meaning": "the plant's"}
    return dataclasses.replace(
        options,
        diode_args=[*_LINK, *options.diode_args],
        primary_settings={**plant, **options.primary_settings},
        config={**options.config, "sender": sender, "mirror": mirror},
    )


class Chaos:
    def __init__(
        self, lab: Lab, spread: str | None = None, rotate_keys: bool = False, spares: bool = False
    ) -> None:
        """The faults are the first historian's. Any others are its neighbours on the fibre.

        A switchover needs `spares`.
        """
        self._lab = lab
        self._spread = spread  # That of the balancer, if there is one.
        self._historian = h = lab.historian
        self.roles: dict[str, Role] = {
            h.primary.name: "primary",
            **{sender.name: "sender" for sender in h.senders},
            h.proxy.name: "link",
        }
        self.roles.update({receiver.name: "receiver" for receiver in h.receivers})
        self.roles.update({mirror.name: "mirror" for mirror in h.mirrors})
        self.roles.update({hub.name: "hub" for hub in lab.hubs[:1]})
        self.twins: dict[str, Role] = {sender.name: "sender" for sender in h.senders if h.senders[1:]}
        self.twins.update({proxy.name: "link" for proxy in h.proxies if h.proxies[1:]})
        self._log = Log(lab.directory / "faults.jsonl")
        self._noting = functools.partial(noting, self._log)
        self._log.add(Topology(len(h.receivers)))
        self._rotation = Rotation(h, self._log) if rotate_keys else None
        self._schemas: dict[Historian, str] = {}
        self._primaries = {each: each.primary.dsn for each in lab.historians}
        self._spares = [Spare(lab, 1), Spare(lab, 2)] if spares else []
        for spare in self._spares:
            self._primaries[h] = with_port(self._primaries[h], spare.port) + " target_session_attrs=primary"
        for hub in lab.hubs[:1]:
            hub.reload(hub_lab.people(hub))
        for sender in h.senders if spares else ():
            sender.stop()
            sender.start()

    def upheavals(self, seed: int, names: Iterable[str], gap: float) -> list[Storm]:
        return draw_upheavals(seed, self.roles, {name: UPHEAVALS[name].beside for name in names}, gap)

    def run(self, storms: Iterable[Storm], wal_mb_s: float) -> History:
        """Leaves record.jsonl and faults.jsonl in the lab's directory, and a record for each neighbour."""
        lab = self._lab
        with contextlib.ExitStack() as stack:
            loads = [
                stack.enter_context(
                    Load(h, dsn=self._primaries[h], wal_mb_s=wal_mb_s, retain_seconds=20, writers=2)
                )
                for h in lab.historians
            ]
            self._recover()
            for h in lab.historians:
                front = stack.enter_context(Balancer(h, self._spread)) if self._spread else None
                more = hub_lab.recorder_arguments(lab, h)
                recorder = recording(h, self._primaries[h], self._record(h), lab.options.seed, front, more)
                self._schemas[h] = stack.enter_context(recorder)
            h = self._historian
            stack.enter_context(usage.sampling([*h.senders, *h.receivers, *h.mirrors], self._log))
            for number, storm in enumerate(storms, 1):
                if not self._weather(number, storm):
                    break
            for mirror in hub_lab.keepers(h):
                with self._noting(mirror.name):
                    hub_lab.settle_forks(mirror, History.load([self._log.path]).all(Fault))
            for load in loads:
                load.finish()
        for h in lab.historians:
            with self._noting("mirrors"):
                for difference in compare.differences(h):
                    self._log.add(Mishap(now(), "mirrors", difference))
            for mirror in hub_lab.keepers(h):
                with self._noting(mirror.name):
                    hub_lab.audit(mirror)
        keepers = hub_lab.keepers(self._historian)
        moments = restores.near_faults(History.load([self._log.path]).all(Fault), _RESTORES, lab.options.seed)
        for mirror, moment in zip(itertools.cycle(keepers), moments):
            with self._noting(mirror.name):
                restores.restore(mirror, moment, self._log)
        return History.load([self._record(self._historian), self._log.path])

    def neighbour_history(self, neighbour: Historian) -> History:
        """Only faults of the fibre and of the processes that it shares can excuse a neighbour."""
        log = History.load([self._log.path])
        felt = [fault for fault in log.all(Fault) if fault.role in ("sender", "link", "receiver", "hub")]
        # To a neighbour, a clone is only more traffic.
        felt = [dataclasses.replace(f, kind="flood") if f.kind == "clone" else f for f in felt]
        own = History.load([self._record(neighbour)])
        return History([*own.events, *log.all(Topology), *log.all(ShutOut), *felt])

    def _record(self, historian: Historian) -> Path:
        prefix = "" if historian is self._historian else f"{historian.name}-"
        return self._lab.directory / f"{prefix}record.jsonl"

    def _weather(self, number: int, storm: Storm) -> bool:
        """Returns whether every node came through it."""
        began = now()
        if storm.victim:
            self._heave(storm)
        elif storm.name == ONE_OF_TWO:
            self._strike_twins(storm)
        else:
            self._rage(storm)
        calm = now()
        recovered, count = self._recover(), len(storm.steps) + bool(storm.victim)
        print(
            f"storm {number} ({storm.name}): {count} faults in {calm - began:.0f} s, "
            f"{'all' if recovered else 'NOT'} live {now() - calm:.1f} s later",
            file=sys.stderr,
        )
        if storm.victim:
            time.sleep(_WHOLE_READ_SECONDS)  # Before the next storm can wipe out what this one left.
        elif self._rotation:
            with self._noting("keys"):
                self._rotation.settle()
        return recovered

    def _revive(self, node: Daemon) -> None:
        """A node that died unasked has broken a promise. The run goes on, to find what else does."""
        if not node.running:
            self._log.add(Mishap(now(), node.name, f"it died unasked\n{node.log_tail(4)}"))
            node.start()
            time.sleep(1)
        if not node.running and self.roles.get(node.name, "primary") != "primary":
            self._log.add(Mishap(now(), node.name, "it cannot start until its disk is emptied"))
            start = now()
            node.wipe()
            node.start()
            self._log.add(Fault("empty_disk", self.roles[node.name], node.name, start, now()))

    def _heave(self, storm: Storm) -> None:
        @contextlib.contextmanager
        def raging() -> Iterator[None]:
            with ThreadPoolExecutor(1) as pool:
                raged = pool.submit(self._rage, storm)
                yield
                raged.result()

        h = self._historian
        victim = next(mirror for mirror in h.mirrors if mirror.name == storm.victim)
        draw = random.Random(storm.seed)
        scene = Scene(
            self._lab, self._log, self._schemas[h], self._spares, victim, draw, raging, self._noting
        )
        time.sleep(1)  # For the first rows, if this is the first storm.
        with self._noting(storm.name):
            UPHEAVALS[storm.name].act(scene)

    def _rage(self, storm: Storm) -> None:
        began = now()

        def suffer(name: str) -> None:
            node = self._historian.primary if self.roles[name] == "primary" else self._lab.node(name)
            steps = [step for step in storm.steps if step.node == name]
            if any(step.kind == "old_disk" for step in steps):
                faults.snapshot(node)
                self._log.add(Fault("snapshot", self.roles[name], name, began, now()))
            for step in steps:
                time.sleep(max(0, began + step.at - now()))
                self._revive(node)
                self._inflict(node, step)

        def change_a_key() -> None:
            if self._rotation and not storm.victim:
                time.sleep(storm.steps[len(storm.steps) // 2].at)
                with self._noting("keys"):
                    self._rotation.step()

        with ThreadPoolExecutor(len(self.roles) + 1) as pool:
            changed = pool.submit(change_a_key)
            list(pool.map(suffer, self.roles))
            changed.result()

    def _strike_twins(self, storm: Storm) -> None:
        for step in storm.steps:
            with self._noting("senders"):
                if self._historian.senders[1:]:
                    self._historian.wait_for_spare()
            time.sleep(_TWINS_REST_SECONDS)
            self._inflict(self._lab.node(step.node), step)

    def _inflict(self, node: Daemon, step: Step) -> None:
        start, detail = now(), ""
        with self._noting(node.name):
            if isinstance(node, Hub) and step.kind == "removal":
                self._log.add(hub_lab.shut_out(node, step.seconds))
            else:
                beside = self._historian.proxies[1:] if step.role == "link" else ()
                detail = faults.inflict(node, step, beside)
        end = now()
        if (
            step.role == "link"
        ):  # It was certainly cut for this long, and confirming its mending takes a moment.
            end = start + step.seconds
        self._log.add(Fault(step.kind, step.role, step.node, start, end, detail))

    def _recover(self) -> bool:
        historians = self._lab.historians
        corporate = [node for h in historians for node in (*h.receivers, *h.mirrors)]
        for h in historians:
            self._revive(h.primary)
            h.primary.wait_until_ready()
        goals = {h: h.primary.lsn() for h in historians}

        def lagging() -> list[str]:
            for node in self._lab.processes:
                self._revive(node)
            names = [node.name for node in corporate if node.status().get("state") != "live"]
            return names or [m.name for h, lsn in goals.items() for m in h.mirrors if not m.has_replayed(lsn)]

        try:
            wait_for(lambda: not lagging(), "the storm to pass", PATIENCE, interval=0.2)
        except LabError:
            for node in (node for node in corporate if node.name in lagging()):
                self._log.add(Mishap(now(), node.name, f"not live after {PATIENCE} s: {node.status()}"))
            return False
        return True


def _storms(args: argparse.Namespace, chaos: Chaos) -> Iterable[Storm]:
    roles = chaos.roles
    if not args.soak:
        storms = draw_plan(args.seed, roles, args.faults, args.storm, args.gap)
        names = [name for name in args.upheavals if args.senders == 1 or name not in _FOR_ONE_SENDER]
        # It comes first, while no earlier fault can excuse a late commit.
        first = [draw_twin_storm(args.seed, chaos.twins, args.storm)] if chaos.twins else []
        return first + interleave(storms, chaos.upheavals(args.seed, names, args.gap))
    # A process that is killed every minute cannot show a leak.
    survivors = [next(node for node in roles if roles[node] == role) for role in args.survivors]
    plenty = int(2 * args.soak * 60 / args.gap)
    end = now() + args.soak * 60
    return itertools.takewhile(
        lambda _: now() < end, draw_plan(args.seed, roles, plenty, args.storm, args.gap, survivors)
    )


def _run(args: argparse.Namespace) -> int:
    fibre = {"historians": 1 + args.neighbours, "shared_link": args.neighbours > 0}
    options = dataclasses.replace(stressed(arguments.lab_options(args)), **fibre)
    if options.hubs:
        options = hub_lab.equipped(options, args.day_seconds)
    with arguments.lab_directory(args.dir) as directory, Lab.up(directory, options) as lab:
        spread = SPREADS[lab.options.seed % 2] if args.mirrors <= 3 and args.audit_mirrors <= 1 else None
        chaos = Chaos(lab, spread, rotate_keys=True, spares=bool(args.upheavals and not args.soak))
        history = chaos.run(_storms(args, chaos), args.wal_mb_s)
        neighbours = {h.name: chaos.neighbour_history(h) for h in lab.historians[1:]}
    status = pronounce(Judge(history))
    for name, history in neighbours.items():
        print(f"\n{name}, on the same fibre")
        status |= pronounce(Judge(history))
    return status


def _first_copies(args: argparse.Namespace) -> int:
    broken = []
    for seed in range(args.seed, args.seed + args.first_copies):
        variant = first_copy.Variant.of(seed, args.copy_seconds)
        options = first_copy.options_for(dataclasses.replace(arguments.lab_options(args), seed=seed), variant)
        print(f"\nseed {seed}: {variant}", flush=True)
        with arguments.lab_directory(args.dir and f"{args.dir}/{seed}") as directory:
            with Lab.create(directory, options) as lab:
                history = first_copy.FirstCopy(lab, variant, args.copy_seconds, args.wal_mb_s).run()
        if pronounce(Judge(history)):
            broken.append(seed)
    print(f"\n{len(broken)} of {args.first_copies} first copies broke a verdict: {broken}")
    return int(bool(broken))


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/chaos", description="See docs/internals/promises.md.")
    add = parser.add_argument
    add(
        "--faults",
        type=arguments.at_least(0),
        default=200,
        metavar="N",
        help="how many, beside upheavals (200)",
    )
    names = list(UPHEAVALS)
    add("--upheavals", nargs="*", choices=names, default=names, metavar="NAME", help="of: %(choices)s (all)")
    add(
        "--with-and-without-checksums",
        action="store_true",
        help="run twice, the second time with the next seed",
    )
    add("--storm", type=arguments.at_least(1), default=25, metavar="N", help="faults in each storm (25)")
    add("--gap", type=float, default=2, metavar="SECONDS", help="mean time between faults' starts (2)")
    add("--wal-mb-s", type=float, metavar="N", help="the load beside the recorded writers (5, or 30)")
    add("--first-copies", type=arguments.at_least(1), metavar="N", help="no storms, but so many new labs")
    add(
        "--copy-seconds", type=arguments.at_least(1), default=60, metavar="N", help="for each first copy (60)"
    )
    add("--neighbours", type=arguments.at_least(0), default=0, metavar="N", help="others on the fibre (0)")
    add("--soak", type=arguments.at_least(1), metavar="MINUTES", help="go on this long, whatever --faults is")
    lasting = ["sender", "receiver", "mirror"]
    add("--survivors", nargs="*", choices=lasting, default=lasting, help="a soak ends no first one of these")
    add(
        "--day-seconds",
        type=arguments.at_least(1),
        default=DAY_SECONDS,
        metavar="N",
        help="with --hubs 1, the length of a day in history (%(default)s)",
    )
    add("--dir", help="keep the lab, its logs and the record here")
    arguments.add_lab_options(parser)
    if parser.parse_args().first_copies:
        parser.set_defaults(wal_mb_s=30, receivers=1, mirrors=1)
        args = parser.parse_args()
        if args.baseline or args.mirrors < 1:
            parser.error("it needs pgdiode and a mirror")
        return _first_copies(args)
    parser.set_defaults(wal_mb_s=5, spool_mb=512)
    args = parser.parse_args()
    if args.baseline or args.receivers < 2 or args.mirrors < 1 or args.gap <= 0:
        parser.error("it needs pgdiode, two receivers, a mirror, and a gap above 0")

    if not args.with_and_without_checksums:
        return _run(args)
    status = 0
    for seed, name in enumerate(("with-checksums", "without-checksums"), args.seed):
        print(f"\n{name}, seed {seed}", flush=True)
        own = {"seed": seed, "checksums": seed == args.seed, "dir": args.dir and f"{args.dir}/{name}"}
        status |= _run(argparse.Namespace(**vars(args) | own))
    return status


if __name__ == "__main__":
    arguments.run(main)
