"""Across many automatic snapshots, each kind of restore has the plant's rows, also through indexes."""

import contextlib
import random

import psycopg
import pytest
from burnt_plant import Fire
from restore_tools import each_restore, now, wait_until_kept
from small_labs import FOR_READERS, bring_up
from steps import lsn_number
from story import LOSSLESS, commit
from verdict import promise

from lab import wait_for

_RARE = [f"rare_{number}" for number in range(40)]
_ROWS = {**dict.fromkeys(_RARE, 200), "busy": 2000}
_LARGE = """
CREATE TABLE large (id int PRIMARY KEY, n int, note text);
INSERT INTO large SELECT n, 0, repeat('x', 900) FROM generate_series(1, 50000) n"""
# It reads more than the mirror's buffers hold, so changed pages reach the files between restartpoints.
_REPORT = (
    "SELECT sum((SELECT n FROM public.large WHERE id = wanted)) FROM generate_series(1, 50000, 4) wanted"
)


def fill(table):
    return f"INSERT INTO {table} SELECT n, n FROM generate_series(1, {_ROWS[table]}) n ON CONFLICT DO NOTHING"


def change(h, chance, table):
    some = f"mod(id, 5) = {chance.randrange(5)}"
    kinds = [
        [f"UPDATE {table} SET value = value + 1 WHERE {some}"],
        [f"DELETE FROM {table} WHERE {some}"],
        [f"DELETE FROM {table} WHERE {some}", f"VACUUM {table}"],
        [f"DELETE FROM {table}", f"VACUUM {table}", fill(table)],
        [f"TRUNCATE {table}", fill(table)],
        [fill(table)],
    ]
    for command in chance.choice(kinds):
        h.primary.sql(command)


def contents(server):
    """Each table's rows: from the table alone, through its key, and from its other index alone."""
    rows = {}
    with server.connect() as session:
        for by_index in (False, True):
            session.execute(f"SET enable_seqscan = {not by_index}; SET enable_indexscan = {by_index}")
            for table in _ROWS:
                for columns in ("id, value", "value"):
                    query = f"SELECT {columns} FROM public.{table} ORDER BY 1"
                    rows[query, by_index] = session.execute(query).fetchall()
        rows[_REPORT] = session.execute(_REPORT).fetchall()
    return rows


def answers(mirror):
    with contextlib.suppress(psycopg.OperationalError):  # Replay may cancel it.
        return mirror.sql(_REPORT)


def promise_same(server, right, what):
    wrong = [query for query, rows in contents(server).items() if rows != right[query]]
    promise(not wrong, f"{what} differs from the plant in {wrong}")


def wait_for_snapshot(h, start):
    def taken():
        commit(h, 100)  # None is due without enough WAL.
        return lsn_number(h.mirrors[0].status()["past"]["snapshot_lsn"]) >= start

    wait_for(taken, "an automatic snapshot", 300, interval=0.5)


@pytest.mark.parametrize(
    "seed, snapshots, moments", [(1, 8, 6), pytest.param(2, 40, 40, marks=pytest.mark.long)]
)
def test_restores_of_random_moments_match_the_plant(new_lab, seed, snapshots, moments):
    config = {"mirror": {"past.keep_days": 1, "past.snapshot_minutes": 0.08}}
    lab = new_lab(FOR_READERS, config=config, diode_args=LOSSLESS, buffers_mb=16, checksums=seed == 1)
    h, chance, states = lab.historian, random.Random(seed), []
    h.primary.sql(_LARGE)
    for table in _ROWS:
        h.primary.sql(
            f"CREATE TABLE {table} (id int PRIMARY KEY, value int); CREATE INDEX ON {table} (value)"
        )
        h.primary.sql(fill(table))
    bring_up(lab)
    wait_until_kept(h)

    for _ in range(snapshots):
        start, checkpoint_at = lsn_number(h.primary.lsn()), chance.randrange(3)
        for step in range(4):
            if step == checkpoint_at:
                h.primary.sql("CHECKPOINT")
            change(h, chance, chance.choice(_RARE))
            change(h, chance, "busy")
            h.primary.sql("UPDATE large SET n = n + 1 WHERE id = %s", chance.randrange(1, 50000, 4))
            states.append((now(h), contents(h.primary)))
        h.sync(120)
        wait_for(lambda: answers(h.mirrors[0]), "the mirror to give a report", 120)
        wait_for_snapshot(h, start)
    commit(h)
    last = wait_until_kept(h), contents(h.primary)

    for moment, right in [*chance.sample(states, moments), last]:
        with contextlib.closing(each_restore(h, moment)) as servers:
            for kind, server in enumerate(servers):
                promise_same(server, right, f"{('the server of', '--out for')[kind]} {moment}")
    Fire(lab).rebuild()
    promise_same(h.primary, last[1], "the rebuilt plant")
