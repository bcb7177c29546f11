"""After a file copy, replay waits for a restartpoint. The mirror must get one though nobody can log in."""

import contextlib

import pytest
from psycopg.conninfo import make_conninfo
from small_labs import FOR_READERS, bring_up
from steps import brief, time_until, within
from verdict import promise

PERFECT_LINK = ["--loss-percent=0", "--burst-ms=0"]
# With these buffers, the standby's own timer makes a restartpoint only after two minutes.
SLOW_TIMER = {"mirror": {"postgres.shared_buffers_mb": 4096}}
MOVE = "ALTER DATABASE old SET TABLESPACE slow"
STAY = "ALTER DATABASE old SET TABLESPACE pg_default"  # It puts the session's own role in its cache.
PATIENCE = 60
LOCAL, SHARED = "REINDEX TABLE pg_class", "LOCK pg_authid"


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
        works.execute("GRANT SELECT (oid, xmin) ON pg_authid TO pgdiode")
    conninfo = h.sender.config()["primary.conninfo"]
    h.sender.configure({"primary.conninfo": make_conninfo(conninfo, dbname="works")})
    bring_up(lab)
    return h


def promise_replay(h, plant):
    (mirror,) = h.mirrors
    (lsn,) = plant.execute("SELECT pg_current_wal_insert_lsn()::text").fetchone()

    def replayed():
        with contextlib.closing(mirror.connect(dbname="works", connect_timeout=3)) as reader:
            return reader.execute("SELECT pg_last_wal_replay_lsn() > %s::pg_lsn", (lsn,)).fetchone()[0]

    waited = time_until(PATIENCE, replayed)
    promise(waited, f"replayed after {waited or f'over {PATIENCE}'} s: {brief(mirror)}")
    assert "restarting the standby" not in mirror.log()


@pytest.mark.parametrize("lock", [LOCAL, SHARED], ids=["local", "shared"])
def test_a_database_that_is_moved_during_a_catalogs_rebuild_does_not_stall_replay(h, lock):
    with h.primary.connect(dbname="works") as plant, h.primary.connect(dbname="postgres") as upkeep:
        plant.execute(STAY)
        upkeep.execute(f"BEGIN; {lock}")
        plant.execute(MOVE)
        upkeep.execute("COMMIT")
        promise_replay(h, plant)


def test_nor_does_it_stall_a_standby_that_starts_under_that_lock(h):
    """The mirror has no session at all, and can open none in any database."""
    (mirror,) = h.mirrors
    with h.primary.connect(dbname="works") as plant, h.primary.connect(dbname="postgres") as upkeep:
        plant.execute(STAY)
        with contextlib.closing(mirror.connect(dbname="works")) as reader:
            position = "SELECT pg_last_wal_replay_lsn() >= %s::pg_lsn"
            reader.execute(position, ("0/0",))
            upkeep.execute(f"BEGIN; {SHARED}")
            plant.execute("CHECKPOINT")
            lsn = plant.execute("SELECT checkpoint_lsn::text FROM pg_control_checkpoint()").fetchone()
            assert within(PATIENCE, lambda: reader.execute(position, lsn).fetchone()[0])
        mirror.stop()
        plant.execute(MOVE)
        upkeep.execute("COMMIT")
        mirror.start()
        promise_replay(h, plant)


def test_a_database_that_is_moved_after_postgres_was_closed_halts_no_mirror(h):
    with h.primary.connect(dbname="works") as plant:
        plant.execute("ALTER DATABASE postgres ALLOW_CONNECTIONS false")
        plant.execute(MOVE)
        promise_replay(h, plant)
