"""After a file copy, replay waits for a restartpoint. The mirror asks for that in a new session."""

import contextlib

import pytest
from psycopg.conninfo import make_conninfo
from small_labs import FOR_READERS, bring_up
from steps import brief, time_until
from verdict import open_bug, promise

PERFECT_LINK = ["--loss-percent=0", "--burst-ms=0"]
# With these buffers, the standby's own timer makes a restartpoint only after two minutes.
SLOW_TIMER = {"mirror": {"postgres.shared_buffers_mb": 4096}}
MOVE = "ALTER DATABASE old SET TABLESPACE slow"
LOCKED = open_bug("that login waits for a catalog, whose commit is held back", race=True)
CLOSED = open_bug("it logs in to the database that it chose at the start, and tries no other", race=True)


@pytest.fixture
def h(new_lab):
    """The sender works in `works`."""
    lab = new_lab(
        FOR_READERS,
        diode_args=PERFECT_LINK,
        primary_settings={"allow_in_place_tablespaces": "on"},
        config=SLOW_TIMER,
    )
    h = lab.historian
    for command in ("CREATE DATABASE works", "CREATE DATABASE old", "CREATE TABLESPACE slow LOCATION ''"):
        h.primary.sql(command)
    with h.primary.connect(dbname="works") as works:
        works.execute("GRANT EXECUTE ON FUNCTION pg_show_all_file_settings() TO pgdiode")
    conninfo = h.sender.config()["primary.conninfo"]
    h.sender.configure({"primary.conninfo": make_conninfo(conninfo, dbname="works")})
    bring_up(lab)
    return h


def promise_replay(h, plant, seconds):
    (mirror,) = h.mirrors
    (lsn,) = plant.execute("SELECT pg_current_wal_insert_lsn()::text").fetchone()

    def replayed():
        with contextlib.closing(mirror.connect(dbname="works", connect_timeout=3)) as reader:
            return reader.execute("SELECT pg_last_wal_replay_lsn() > %s::pg_lsn", (lsn,)).fetchone()[0]

    waited = time_until(seconds, replayed)
    promise(waited, f"replayed after {waited or f'over {seconds}'} s: {brief(mirror)}")


@pytest.mark.parametrize(
    "locked_in, seconds",
    [pytest.param("postgres", 12, marks=LOCKED), pytest.param("template1", 90, id="another database")],
)
def test_a_database_that_is_moved_during_a_catalogs_rebuild_does_not_stall_replay(h, locked_in, seconds):
    with h.primary.connect(dbname="works") as plant, h.primary.connect(dbname=locked_in) as upkeep:
        upkeep.execute("BEGIN; REINDEX TABLE pg_class")
        plant.execute(MOVE)
        upkeep.execute("COMMIT")
        promise_replay(h, plant, seconds)


@CLOSED
def test_a_database_that_is_moved_after_postgres_was_closed_halts_no_mirror(h):
    with h.primary.connect(dbname="works") as plant:
        plant.execute("ALTER DATABASE postgres ALLOW_CONNECTIONS false")
        plant.execute(MOVE)
        promise_replay(h, plant, 12)
