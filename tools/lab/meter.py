"""What a lab's processes use and count during a run, across their restarts."""

import contextlib
import re
from collections import Counter
from collections.abc import Hashable
from pathlib import Path
from typing import Any

import psutil

from lab import places, toml
from lab.daemon import Daemon
from lab.node import Json, Node, Proxy, Replica
from lab.primary import Postgres


class Meter:
    """Counts from the first sample on."""

    def __init__(self) -> None:
        self.counts: dict[str, Counter[str]] = {}  # By node, then by dotted key of its status.
        self.status: dict[str, Json] = {}  # The latest, likewise.
        self.cpu_seconds: dict[str, float] = {}
        self.peak_mb: dict[str, float] = {}
        self.disks: dict[str, Counter[str]] = {}  # By mirror, the traffic of the device that it is on.
        self._last: dict[Hashable, float] = {}
        self._known: set[str] = set()
        self._first_times: Any = None

    def machine(self) -> Json:
        """The whole machine's cores, and how many were busy or taken by its host, on average."""
        spent = {
            kind: now - getattr(self._first_times, kind) for kind, now in psutil.cpu_times()._asdict().items()
        }
        cores = psutil.cpu_count()
        per_core = sum(spent.values()) / cores
        busy = cores - (spent["idle"] + spent["iowait"] + spent["steal"]) / per_core
        return {"cores": cores, "busy": busy, "stolen": spent["steal"] / per_core}

    def sample_machine(self) -> None:
        self._first_times = self._first_times or psutil.cpu_times()

    def sample(self, daemon: Daemon) -> None:
        processes = daemon.processes()
        if not processes:
            return
        if isinstance(daemon, Postgres):
            self.sample_processes(daemon.name, processes)
        else:
            self.sample_processes(daemon.name, processes[:1])
            if processes[1:]:
                self.sample_processes(f"{daemon.name} postgres", processes[1:])
        if isinstance(daemon, Replica):
            self._sample_replica(daemon)
        self.sample_status(daemon, processes[0])

    def sample_status(self, daemon: Daemon, process: psutil.Process) -> None:
        status: Json = {}
        if isinstance(daemon, Node):
            status = daemon.status(timeout=1)
        elif isinstance(daemon, Proxy):
            status = daemon.stats()
        if status:
            counts = self.counts.setdefault(daemon.name, Counter())
            self.status[daemon.name] = toml.flatten(status)
            for key, value in self.status[daemon.name].items():
                if isinstance(value, int):
                    counts[key] += int(self._growth(f"{daemon.name} status", (process, key), value))
            self._known.add(f"{daemon.name} status")

    def sample_processes(self, name: str, processes: list[psutil.Process]) -> None:
        self.sample_machine()
        private_kb = shared_kb = peak_kb = 0
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess, FileNotFoundError, ProcessLookupError):
                times = process.cpu_times()
                used = self._growth(name, (name, process), times.user + times.system)
                self.cpu_seconds[name] = self.cpu_seconds.get(name, 0) + used
                # Not smaps, whose walk through the page tables would hold the process up.
                status = Path(f"/proc/{process.pid}/status").read_text()
                kb = Counter({key: int(size) for key, size in re.findall(r"(\w+):\s+(\d+) kB", status)})
                private_kb += kb["RssAnon"]
                shared_kb = max(shared_kb, kb["RssShmem"])
                peak_kb = max(peak_kb, kb["VmHWM"])
        self.peak_mb[name] = max(self.peak_mb.get(name, 0), max(peak_kb, private_kb + shared_kb) * 1024 / 1e6)
        self._known.add(name)

    def _sample_replica(self, replica: Replica) -> None:
        replay = [p for p, title in replica.titles().items() if re.search(": (startup|walreceiver) ", title)]
        self.sample_processes(f"{replica.name} replay in postgres", replay)
        group = f"{replica.name} disk"
        for key, value in places.disk_counters(replica.home).items():
            self.disks.setdefault(replica.name, Counter())[key] += int(
                self._growth(group, (group, key), value)
            )
        self._known.add(group)

    def _growth(self, group: str, key: Hashable, value: float) -> float:
        """A process that appears after its group's first sample has counted up from nothing."""
        last = self._last.get(key, 0 if group in self._known else value)
        self._last[key] = value
        return value - last
