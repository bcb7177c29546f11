"""The history checker passes honest PostgreSQL servers, and fails ones that are made to misbehave."""

import contextlib
import threading
import time

import psycopg
import pytest

from history import faults, tables
from history.clients import Reader
from history.events import History, Write, now
from history.judge import COMMIT_LIMIT, Judge
from history.plan import Step
from history.recorder import WRITERS, Recorder
from history.service import PORT_LIMIT, SILENCE_LIMIT
from history.truth import LIVE_LIMIT
from lab import wait_for


def verdicts(path):
    """The kinds of violation, by promise."""
    return {v.promise: {found.kind for found in v.violations} for v in Judge(History.load([path])).verdicts()}


def wait_for_read(recorder, name):
    since, reader = now(), recorder.readers[name]
    wait_for(lambda: reader.latest and reader.latest.sent > since, f"a read of {name}")
    return reader.latest


class Copier:
    """A mirror that is an ordinary database, and holds whatever it is given."""

    def __init__(self, primary, dsn, recorder):
        self._primary, self._dsn, self._recorder = primary, dsn, recorder
        self._schema = recorder.schema
        self._heads = [0] * WRITERS
        with tables.connect(dsn) as connection:
            connection.execute(tables.CREATE.format(self._schema, WRITERS))

    def snapshot(self):
        """The primary's rows by table, once each writer is 50 transactions past the last snapshot."""

        def moved_on():
            with self._primary.connect() as connection:
                connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
                query = f"SELECT * FROM {self._schema}.{{}} ORDER BY 1, 2"
                rows = {t: connection.execute(query.format(t)).fetchall() for t in ("heads", *tables.TABLES)}
            return all(head[1] > old + 50 for head, old in zip(rows["heads"], self._heads)) and rows

        rows = wait_for(moved_on, "more commits", interval=0.2)
        self._heads = [head[1] for head in rows["heads"]]
        return rows

    def show(self, snapshot):
        with tables.connect(self._dsn) as connection, connection.transaction():
            for table, rows in snapshot.items():
                connection.execute(f"DELETE FROM {self._schema}.{table}")
                with connection.cursor().copy(f"COPY {self._schema}.{table} FROM STDIN") as copy:
                    for row in rows:
                        copy.write_row(row)
        wait_for_read(self._recorder, "copy")


def new_transactions(old, new):
    """The writer and number of each that is only in `new`, but for each writer's last."""
    both = {row[:2] for row in old["left_rows"]} | {row[:2] for row in new["heads"]}
    return sorted({row[:2] for row in new["left_rows"]} - both)


def without(snapshot, transaction, *names):
    return {**snapshot, **{t: [row for row in snapshot[t] if row[:2] != transaction] for t in names}}


def is_honest(old, new):
    return [new]


def skips(old, new):
    return [without(new, new_transactions(old, new)[0], *tables.TABLES)]


def tears(old, new):
    return [without(new, new_transactions(old, new)[0], "right_rows")]


def drops_a_row(old, new):
    fresh = new_transactions(old, new)
    victim = next(row for row in new["left_rows"] if row[:2] in fresh and row[2] == 2)
    return [{**new, "left_rows": [row for row in new["left_rows"] if row != victim]}]


def alters_a_value(old, new):
    fresh = new_transactions(old, new)[0]
    return [{**new, "left_rows": [(*row[:3], row[3] + (row[:2] == fresh)) for row in new["left_rows"]]}]


def shows_an_aborted_transaction(old, new):
    fresh = new_transactions(old, new)
    before = next(a for a, b in zip(fresh, fresh[1:]) if a[0] == b[0] and a[1] + 1 < b[1])
    return [{**new, **{t: [*new[t], (before[0], before[1] + 1, 1, 0)] for t in tables.TABLES}}]


def reorders(old, new):
    """Writer 0's commits come late. Each writer's rows are a true prefix of its own."""
    return [{t: [r for r in old[t] if r[0] == 0] + [r for r in new[t] if r[0] != 0] for t in new}]


def goes_back(old, new):
    return [new, old]


@pytest.fixture
def databases(create_lab):
    """A primary, and the DSN of an empty database."""
    primary = create_lab(baseline=True, mirrors=0).historian.primary
    primary.sql("CREATE DATABASE copy")
    return primary, psycopg.conninfo.make_conninfo(primary.dsn, dbname="copy")


@pytest.mark.parametrize(
    "behaviour, prefix, never_back",
    [
        (is_honest, set(), set()),
        (skips, {"gap"}, set()),
        (tears, {"torn"}, set()),
        (drops_a_row, {"torn"}, set()),
        (alters_a_value, {"altered"}, set()),
        (shows_an_aborted_transaction, {"phantom"}, set()),
        (reorders, {"reorder"}, set()),
        (goes_back, set(), {"back"}),
    ],
)
def test_a_copy_that_misbehaves_for_a_moment(databases, tmp_path, behaviour, prefix, never_back):
    primary, dsn = databases
    with Recorder(primary.dsn, {"copy": dsn}, tmp_path / "record") as recorder:
        copier = Copier(primary, dsn, recorder)
        old, new = copier.snapshot(), copier.snapshot()
        for snapshot in [old, *behaviour(old, new), new]:
            copier.show(snapshot)
        recorder.finish(patience=0)
    found = verdicts(tmp_path / "record")
    assert (found["prefix"], found["never back"]) == (prefix, never_back)
    assert found["read-only"] == {"wrote"}


@pytest.mark.parametrize("dropped, never_back", [(False, set()), (True, {"back"})])
def test_missing_tables_count_only_once_they_have_shown(
    databases, tmp_path, monkeypatch, dropped, never_back
):
    """One reader is slow to write down that it found no tables, and meanwhile the other finds them."""
    primary, dsn = databases
    write_down, failed, resume = Reader.failed, threading.Event(), threading.Event()

    def slowly(reader, error):
        if reader._whole:
            failed.set()
            resume.wait(60)
        write_down(reader, error)

    monkeypatch.setattr(Reader, "failed", slowly)
    with Recorder(primary.dsn, {"copy": dsn}, tmp_path / "record") as recorder:
        assert failed.wait(60)
        Copier(primary, dsn, recorder)
        wait_for_read(recorder, "copy")
        resume.set()
        if dropped:
            with tables.connect(dsn) as connection:
                connection.execute(f"DROP TABLE {recorder.schema}.heads")
            wait_for(lambda: recorder.readers["copy"]._last_error, "a read to fail")
        recorder.finish(patience=0)
    assert verdicts(tmp_path / "record")["never back"] == never_back


@pytest.fixture
def standby(start_lab, tmp_path):
    """A stock streaming standby that always says that it is live, with its primary and its recorder."""
    settings = {"pgdiode.state": "live", "wal_keep_size": "1GB", "fsync": "off"}
    h = start_lab(baseline=True, primary_settings=settings).historian
    with Recorder(h.primary.dsn, {"standby": h.standbys[0].dsn}, tmp_path / "record") as recorder:
        wait_for(lambda: all(wait_for_read(recorder, "standby").position), "the first commits")
        yield h.standbys[0], h.primary, recorder


def superuser_of(node, primary):
    return contextlib.closing(primary.connect(port=node.port))


def test_an_honest_standby_is_cleared(standby, tmp_path):
    _, _, recorder = standby
    wait_for(lambda: min(wait_for_read(recorder, "standby").position) > 120, "every kind of transaction")
    recorder.finish()
    assert not any(verdicts(tmp_path / "record").values())

    judge = Judge(History.load([tmp_path / "record"]))
    writes = judge.history.all(Write)
    assert {write.outcome for write in writes} == {"committed", "aborted", "unknown"}
    unknown = [write for write in writes if write.outcome == "unknown"]
    assert {write.number in judge.truth.end.committed[write.writer] for write in unknown} == {True, False}


def test_a_standby_that_stops_replaying_and_still_says_live(standby, tmp_path):
    node, primary, recorder = standby
    with superuser_of(node, primary) as connection:
        connection.execute("SELECT pg_wal_replay_pause()")
    time.sleep(LIVE_LIMIT + 2)
    wait_for_read(recorder, "standby")
    recorder.finish(patience=0)
    found = verdicts(tmp_path / "record")
    assert (found["honest live"], found["lag"]) == ({"false live"}, {"slow"})
    assert found["resumes"] and not found["prefix"]


def test_a_standby_that_returns_with_an_old_disk(standby, tmp_path):
    node, primary, recorder = standby
    faults.snapshot(node)
    goal = wait_for_read(recorder, "standby").position[0] + 50
    wait_for(lambda: wait_for_read(recorder, "standby").position[0] > goal, "more commits")
    primary.sql("ALTER ROLE pgdiode NOLOGIN")  # Or it might catch up before anybody looked.
    (node.directory / "old-disk/postmaster.pid").unlink()
    faults.inflict(node, Step(0, "old_disk", "mirror", node.name, 0, 0))
    wait_for_read(recorder, "standby")
    recorder.finish(patience=0)
    found = verdicts(tmp_path / "record")
    assert (found["never back"], found["prefix"]) == ({"back"}, set())


def test_a_standby_that_falls_silent_behind_a_port_that_is_dead(start_lab, tmp_path):
    h = start_lab(baseline=True, primary_settings={"pgdiode.state": "live"}).historian
    node = h.standbys[0]
    dead = psycopg.conninfo.make_conninfo(node.dsn, port=node.port - 1)  # The lab's, and unused.
    with Recorder(h.primary.dsn, {"standby": node.dsn}, tmp_path / "record", strict=dead) as recorder:
        wait_for_read(recorder, "standby")
        faults.inflict(node, Step(0, "freeze", "mirror", node.name, SILENCE_LIMIT + 1, 0))
        time.sleep(PORT_LIMIT + 3)
        recorder.finish()
    found = verdicts(tmp_path / "record")
    assert (found["answers"], found["ports answer"]) == ({"no answer"}, {"dead port"})


def test_a_standby_that_holds_up_the_primary(standby, tmp_path):
    node, primary, recorder = standby
    primary.configure({"synchronous_standby_names": "*"})
    primary.sql("SELECT pg_reload_conf()")
    wait_for(lambda: primary.value("SELECT sync_state FROM pg_stat_replication") == "sync", "it to be needed")
    faults.inflict(node, Step(0, "freeze", "mirror", node.name, COMMIT_LIMIT + 2, 0))
    recorder.finish()
    assert verdicts(tmp_path / "record")["plant unharmed"] == {"delayed"}
