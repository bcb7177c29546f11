"""Runs pgdiode-load against a historian."""

import json
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Self

from lab import build
from lab.historian import Historian
from lab.node import Json, Replica
from lab.waiting import LabError, wait_for


@dataclass(frozen=True)
class Record:
    """Times are those of time.monotonic()."""

    returned: list[float]  # For each commit.
    shown: dict[str, list[float | None]]  # By mirror, then as `returned`.
    wrong: list[str]

    def lags(self, mirror: str, since: float = 0) -> list[float]:
        """In seconds, for the commits from `since` on. One that never showed has an infinite lag."""
        return [
            float("inf") if shown is None else max(0, shown - returned)
            for returned, shown in zip(self.returned, self.shown[mirror])
            if returned >= since
        ]

    def unseen(self) -> list[str]:
        return [f"{m} never showed {s.count(None)} commits" for m, s in self.shown.items() if None in s]

    def between(self, start: float, end: float) -> "Record":
        kept = [i for i, returned in enumerate(self.returned) if start <= returned <= end]
        shown = {mirror: [times[i] for i in kept] for mirror, times in self.shown.items()}
        return Record([self.returned[i] for i in kept], shown, self.wrong)


class Load:
    """Writes from its creation until `finish`. As a context manager, it is killed at the end.

    `options` are those of pgdiode-load, such as wal_mb_s=50. Every commit is timed on the mirrors in `watch`.
    """

    def __init__(
        self,
        historian: Historian,
        watch: Sequence[Replica] = (),
        table: str = "readings",
        dsn: str = "",
        **options: float | str,
    ) -> None:
        stem = historian.primary.site.directory / f"{historian.name}-{table}"
        self.log_file = stem.with_suffix(".log")
        self._progress_file = stem.with_suffix(".progress")
        self._record_file = stem.with_suffix(".json")
        self._record_file.unlink(missing_ok=True)
        self._watched = [mirror.name for mirror in watch]
        command = [
            str(build.program("pgdiode-load")),
            f"--primary={dsn or historian.primary.dsn}",
            *(f"--mirror={mirror.dsn}" for mirror in watch),
            f"--table={table}",
            f"--record-file={self._record_file}",
            *(f"--{name.replace('_', '-')}={value}" for name, value in options.items()),
        ]
        # It dies with us, however we end.
        with self._progress_file.open("w") as progress, self.log_file.open("w") as log:
            self.process = subprocess.Popen(
                ["setpriv", "--pdeathsig=KILL", *command], stdout=progress, stderr=log
            )
        wait_for(self.progress, "the load to start", timeout=120)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.process.kill()
        self.process.wait()

    def progress(self) -> Json:
        """Of the last second: rows (in all), rows_per_second, wal_mb_s and worst_lag_s (by mirror)."""
        if self.process.poll():
            raise LabError(f"the load failed:\n{self.log_file.read_text()}")
        with self._progress_file.open("rb") as file:
            file.seek(max(0, self._progress_file.stat().st_size - 4096))
            lines = file.read().split(b"\n")[:-1]
        return dict(json.loads(lines[-1])) if lines else {}

    def finish(self) -> Record:
        """Stops writing, and gives the mirrors up to `drain_seconds` to show everything."""
        self.process.terminate()
        return self.wait()

    def wait(self) -> Record:
        """For a load that ends by itself, by `seconds` or `fill_mb`."""
        self.process.wait()
        if not self._record_file.exists():
            raise LabError(f"the load failed:\n{self.log_file.read_text()}")
        record = json.loads(self._record_file.read_text())
        commits = record["commits"]
        shown = {name: [times[i + 1] for times in commits] for i, name in enumerate(self._watched)}
        wrong = [f"{name} {text}" for name, texts in zip(self._watched, record["wrong"]) for text in texts]
        return Record([times[0] for times in commits], shown, wrong)
