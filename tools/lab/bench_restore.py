"""For scripts/bench-past: the time from a restore command to the first right answer."""

import contextlib
import shutil
import time
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime
from statistics import median

from lab import ports
from lab.backrest import Repository
from lab.historian import Historian
from lab.installation import Lab
from lab.past import PastServer
from lab.primary import Postgres
from lab.sql import Database, Row
from lab.waiting import LabError, wait_for

_PATIENCE = 3600
_TREND = "SELECT count(*), max(ts), (SELECT count(*) FROM readings_commits) FROM readings WHERE tag = 10000"
_SCAN = "SELECT count(*), sum(quality), max(value) FROM readings"


@dataclass
class Moment:
    name: str
    time: datetime
    answers: dict[str, list[Row]]


def record(historian: Historian, name: str) -> Moment:
    """For a plant that is not being written. A later commit lets stock PostgreSQL stop at that time."""
    answers = {query: historian.primary.sql(query) for query in (_TREND, _SCAN)}
    moment = Moment(name, historian.primary.value("SELECT clock_timestamp()"), answers)
    historian.primary.sql("SELECT pg_logical_emit_message(true, 'bench', '')")
    return moment


@contextlib.contextmanager
def restore_with_backrest(lab: Lab, repository: Repository, moment: Moment) -> Iterator[Database]:
    """The server has the buffers of a mirror, and like a server of the past it syncs nothing."""
    with ports.claim() as port:
        server = Postgres(lab.site, "restored", port, port, lab.options)
        server.directory.mkdir()
        lab.site.hand_over(server.home)
        target = ["--type=time", f"--target={moment.time}", "--target-action=pause"]
        repository.run("restore", f"--pg1-path={server.home / 'data'}", *target)
        settings = [
            "fsync = off",
            "archive_mode = off",
            "bgwriter_delay = 10",
            "bgwriter_lru_maxpages = 5000",
        ]
        with (server.data_dir / "postgresql.auto.conf").open("a") as file:
            print(*settings, sep="\n", file=file)
        server.dsn = f"host={lab.site.home} port={port} user=postgres"
        server.start()
        try:
            wait_for(server.answers, "the restored server", _PATIENCE, interval=0.02)
            with server.connect() as session:
                paused = "SELECT pg_is_wal_replay_paused()"
                wait_for(lambda: session.execute(paused).fetchall() == [(True,)], "replay", _PATIENCE, 0.01)
            yield server
        finally:
            server.kill()
            shutil.rmtree(server.directory)


def compare(lab: Lab, repository: Repository, moments: list[Moment], runs: int) -> None:
    """The two take turns. pgdiode's time includes giving an ordinary reader today's rights."""
    keeper = lab.historian.mirrors[0]
    for moment in moments:
        seconds = defaultdict(list)
        for tool in runs * ["pgdiode", repository.name]:
            began = time.monotonic()
            restored: contextlib.AbstractContextManager[Database]
            if tool == "pgdiode":
                restored = PastServer.restore(keeper, moment.time, timeout=_PATIENCE)
            else:
                restored = restore_with_backrest(lab, repository, moment)
            with restored as server:
                for query, answer in moment.answers.items():
                    if server.sql(query) != answer:
                        raise LabError(f"{tool} gave a wrong answer to {query}")
                    seconds[tool, query].append(time.monotonic() - began)
                    began = time.monotonic()
        print(f"{moment.name}:")
        for (tool, query), times in seconds.items():
            what = "first answer" if query == _TREND else "then a full scan"
            print(f"  {tool:22}{what:18}{median(times):6.2f} s ({min(times):.2f} to {max(times):.2f})")
        ours, theirs = (median(seconds[tool, _TREND]) for tool in ("pgdiode", repository.name))
        print(f"  pgdiode / pgBackRest: {ours / theirs:.2f}. The target is 0.5.", flush=True)
