"""scripts/bench-lag: times every commit from the primary to each mirror, and checks the mirrors."""

import argparse
import contextlib
import json
import re
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from typing import Any

import psutil

from lab import arguments, bench_arguments, build, cases, compare, report
from lab.faults import Fault
from lab.installation import Lab
from lab.load import Load, Record
from lab.meter import Meter
from lab.node import Json
from lab.plant import Spare
from lab.timeline import Timeline
from lab.waiting import LabError, wait_for

_AFTERMATH_S = 3  # The run goes on for so long after its last burst has begun.
_TICK_S = 0.5
_WARM_UP_S = 5


def say(text: str) -> None:
    print(text, file=sys.stderr, flush=True)


class Benchmark:
    def __init__(self, lab: Lab, args: argparse.Namespace) -> None:
        self.lab = lab
        self.args = args
        self.historian = lab.historian
        self.primary = lab.historian.primary
        self.meter = Meter()
        self.patience_s = 120 + 120 * args.preload_gb  # For a first copy, and for mirrors to catch up.
        self.earlier_copy: str | None = None  # Its run, once another has been asked for.
        self.faults: list[Fault] = args.fault
        for fault in self.faults:
            fault.target(lab)

    def run(self) -> Json:
        args = self.args
        retain_seconds = self._retention() if args.retain_seconds is None else args.retain_seconds
        if args.amcheck:
            compare.install_amcheck(self.historian)
        if args.synchronous_standby:
            standby = Spare(self.lab, 1)
            standby.follow()
            standby.become_synchronous()
        if args.preload_gb:
            say(f"loading {args.preload_gb:g} GB")
            size_mb = max(1, round(args.preload_gb * 1000))
            with Load(
                self.historian, table="archive", fill_mb=size_mb, tags=args.tags, seed=args.seed
            ) as fill:
                fill.wait()
        result: Json = {"database_mb": self.primary.value("SELECT pg_database_size('postgres')") / 1e6}

        names = ("phases", "tags", "batch_rows", "poll_ms", "seed", "drain_seconds")
        options = {name: getattr(args, name) for name in names}
        mirrors = self.historian.replicas
        # Unless the first copy is the subject, it comes first: a full link would never work off its backlog.
        if not args.preload_gb:
            result["copy_s"] = self._first_copy()
        with Load(self.historian, mirrors, "readings", retain_seconds=retain_seconds, **options) as load:
            if args.preload_gb:
                result["copy_s"] = self._first_copy()
            time.sleep(min(_WARM_UP_S, args.expected_seconds / 10))
            timeline = Timeline(time.monotonic())
            result.update(self._measure(load, timeline))
            record = load.finish()

        result["commits"] = sum(returned >= timeline.start for returned in record.returned)
        if not result["commits"]:
            raise LabError(f"nothing was committed during the run. See {load.log_file}")
        setting = {name: getattr(args, name) for name in ("seed", "link_mbit", "waveforms")}
        result.update(setting | self._lags(record, timeline))
        if args.trace:
            args.trace.write_text(json.dumps(setting | timeline.trace(record)) + "\n")
        result["problems"] = record.wrong + (record.unseen() or self._check_contents())
        result["checked"] = (
            "every commit in order, and every table equal to the primary's"
            + (f" (readings are kept for {retain_seconds} s)" if retain_seconds else "")
            + ("; amcheck clean" if args.amcheck else "")
        )
        if args.case and not args.baseline:
            result.update(case=args.case, targets=cases.verdicts(args.case, result))
        return result

    def _lags(self, record: Record, timeline: Timeline) -> Json:
        figures: Json = {
            "lag_ms": report.lag_table(record, timeline.start),
            "slowest": timeline.slowest(record),
        }
        if "mend" in timeline.events:
            figures["healed_s"] = timeline.healed_s(record)
        if self.args.copy_at is not None:
            copy = timeline.copy(self.args.link_mbit)
            meanwhile = record.between(copy["from"], copy.pop("from") + copy["seconds"])
            figures["copy"] = {**copy, "lag_ms": report.lag_table(meanwhile, 0)["worst mirror"]}
        return figures

    def _retention(self) -> int:
        """0 if the disk has room for all readings. Otherwise as many seconds of them as fit."""
        args = self.args
        servers = 1 + args.synchronous_standby + len(self.historian.replicas)
        wal_mb = (
            args.mean_wal_mb_s * args.expected_seconds * 1.3
        )  # Bursts come at random, so a run can be long.
        packed_mb = wal_mb if args.waveforms else wal_mb / 5
        spools_mb = 0 if args.baseline else (1 + args.receivers) * min(args.spool_mb, packed_mb)
        fixed_mb = servers * (min(wal_mb, 6500) + args.preload_gb * 1000) + spools_mb
        free_mb = shutil.disk_usage(self.lab.site.home).free / 1e6
        tables_mb_s = args.mean_wal_mb_s * (1 if args.waveforms else 0.8)
        seconds = (0.9 * free_mb - fixed_mb) / (servers * tables_mb_s)
        if seconds >= args.expected_seconds * 1.3:
            return 0
        if seconds < 20:
            raise LabError(
                f"WAL and spools may take {fixed_mb / 1000:.0f} GB, and {free_mb / 1000:.0f} GB is free. "
                "Choose another --dir, a smaller --spool-mb or a shorter run, or give --retain-seconds"
            )
        say(f"the disk cannot hold all readings, so those older than {seconds // 2:.0f} s are dropped")
        return int(seconds // 2)

    def _first_copy(self) -> float:
        """Starts the nodes, and returns how long the mirrors took to be current."""
        say("starting the nodes")
        start = time.monotonic()
        self.lab.start()
        self.lab.wait_until_ready(self.patience_s)

        def current() -> bool:
            before = time.monotonic()
            self.historian.sync(self.patience_s)
            return time.monotonic() - before < 1

        try:
            wait_for(current, "the mirrors to be within a second", timeout=60 + 30 * self.args.preload_gb)
        except LabError as error:
            say(f"{error}; measuring all the same")
        return time.monotonic() - start

    def _measure(self, load: Load, timeline: Timeline) -> Json:
        args = self.args
        start, first_wal_byte = timeline.start, self._wal_bytes()
        end, wanted_bursts = args.seconds, 0 if args.baseline else args.bursts
        checkpoint = None
        peak_wal_mb_s = next_report = 0.0
        with ThreadPoolExecutor(1) as background:
            while True:
                self._sample(load, timeline)
                elapsed = time.monotonic() - start
                link: dict[str, int] = self.meter.counts.get(self.historian.proxy.name, {})
                bursts = link.get("bursts", 0)
                progress = load.progress()
                peak_wal_mb_s = max(peak_wal_mb_s, progress["wal_mb_s"])
                if self._awaits_copy(elapsed) or bursts < wanted_bursts:
                    end = max(end, elapsed + _AFTERMATH_S)
                if checkpoint and elapsed >= end:
                    break
                if not checkpoint and 3 * elapsed >= args.seconds and 3 * bursts >= wanted_bursts:
                    checkpoint = background.submit(self.primary.sql, "CHECKPOINT")
                self._advance_faults(elapsed, timeline)
                if elapsed >= next_report:
                    next_report += 10
                    lags = " ".join(f"{lag:.3f}" for lag in progress["worst_lag_s"])
                    say(f"{elapsed:4.0f} s  {bursts} bursts  {progress['wal_mb_s']:.0f} MB/s  lag {lags} s")
                time.sleep(_TICK_S)
            for fault in self.faults:
                fault.undo(self.lab)
            self.primary.wait_until_ready()
            wal_bytes = self._wal_bytes() - first_wal_byte
            timeline.note("checkpoint", *self._checkpoints())
            return {
                "seconds": elapsed,
                "bursts": bursts,
                "checkpoints": sum(began >= start for began in timeline.events["checkpoint"]),
                "wal_bytes": wal_bytes,
                "wal_mb_s": wal_bytes / 1e6 / (time.monotonic() - start),
                "peak_wal_mb_s": peak_wal_mb_s,
                "wire_bytes": link.get("wire_bytes", 0),
                "diode_own_drops": link.get("own_drops", 0),
                **self._usage(elapsed),
                "machine": self.meter.machine(),
            }

    def _advance_faults(self, elapsed: float, timeline: Timeline) -> None:
        for fault in self.faults:
            begun, undone, now = fault.begun, fault.undone, time.monotonic()
            fault.advance(self.lab, elapsed)
            if fault.action != "cut" or self.historian.proxies[1:]:
                continue
            if fault.begun != begun:
                timeline.note("cut", now)
            if fault.undone != undone:
                timeline.note("mend", now)

    def _awaits_copy(self, elapsed: float) -> bool:
        """Asks for the base copy when it is due. True until the sender has sent a new one in full."""
        if self.args.copy_at is None:
            return False
        run = self._base_copy("run")
        if self.earlier_copy is None and elapsed >= self.args.copy_at and not self._base_copy("owed"):
            self.earlier_copy = run
            self.historian.sender.run("resend", "--copy")
        return self.earlier_copy in (None, run) or bool(self._base_copy("owed"))

    def _base_copy(self, field: str) -> Any:
        return self.meter.status.get(self.historian.sender.name, {}).get(f"plant.base_copy.{field}")

    def _sample(self, load: Load, timeline: Timeline) -> None:
        self.meter.sample_processes("load and watchers", [psutil.Process(load.process.pid)])
        for daemon in self.lab.daemons:
            if not any(fault.holds_down(daemon) for fault in self.faults):
                daemon.require_running()
                self.meter.sample(daemon)
        sample: Json = {"time": time.monotonic(), "wal_mb_s": load.progress()["wal_mb_s"]}
        sample["busy_percent"] = psutil.cpu_percent()
        if sent := self.meter.counts.get(self.historian.sender.name):
            sample["link"] = {key[5:]: n for key, n in sent.items() if key.startswith("link.")}
            sample["copy_owed"] = self._base_copy("owed")
            sample["copied"] = self._base_copy("bytes") or 0
        timeline.samples.append(sample)
        timeline.note("burst", *self.meter.status.get(self.historian.proxy.name, {}).get("latest_bursts", []))

    def _usage(self, elapsed: float) -> Json:
        drops = {
            name: {key.removeprefix("drops."): n for key, n in counts.items() if key.startswith("drops.")}
            for name, counts in self.meter.counts.items()
        }
        processes = {
            name: {"cores": seconds / elapsed, "peak_mb": self.meter.peak_mb[name]}
            for name, seconds in self.meter.cpu_seconds.items()
        }
        return {
            "drops": {name: counts for name, counts in drops.items() if counts},
            "processes": processes,
            "disks": self.meter.disks,
        }

    def _check_contents(self) -> list[str]:
        say("comparing the mirrors with the primary")
        self.lab.wait_until_ready(self.patience_s)
        problems = compare.differences(self.historian, self.patience_s)
        if self.args.amcheck:
            mirrors = self.historian.replicas
            with ThreadPoolExecutor() as pool:
                for mirror, found in zip(mirrors, pool.map(compare.corruption, mirrors)):
                    problems += [f"{mirror.name}: {text}" for text in found]
        return problems

    def _wal_bytes(self) -> int:
        return int(self.primary.value("SELECT pg_current_wal_lsn() - '0/0'"))

    def _checkpoints(self) -> list[float]:
        """When each began, by the primary's log."""
        stamps = re.findall(r"^(\S+ \S+) .*checkpoint starting", self.primary.log(), re.MULTILINE)
        return [
            datetime.fromisoformat(stamp).timestamp() - time.time() + time.monotonic() for stamp in stamps
        ]


def main() -> int:
    args = bench_arguments.parse()
    build.program("pgdiode-load")
    with contextlib.ExitStack() as held:
        directory = held.enter_context(arguments.lab_directory(args.dir))
        if args.running:
            lab = Lab(directory)
        else:
            lab = held.enter_context(Lab.create(directory, arguments.lab_options(args)))
        result = Benchmark(lab, args).run()
    if args.json:
        args.json.write_text(json.dumps(result, indent=2) + "\n")
    print(report.text(result))
    return 1 if result["problems"] else 0


if __name__ == "__main__":
    arguments.run(main)
