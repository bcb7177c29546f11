"""A mirror that restarts remembers that the plant has switched track_commit_timestamp off."""

from files_tools import DAMAGE, builds
from small_labs import FOR_PLANT, bring_up
from steps import ask, filler, restart_cleanly
from story import commit
from verdict import promise

from lab import wait_for
from lab.plant import PATIENCE


def start(new_lab):
    settings = {"track_commit_timestamp": "on"}
    lab = new_lab(FOR_PLANT, initdb_args=["--wal-segsize=1"], primary_settings=settings)
    bring_up(lab)
    work(lab.historian)
    return lab.historian, lab.historian.mirrors[0]


def work(h):
    commit(h)
    filler(h, 3)
    h.sync(PATIENCE)


def switch(h, setting):
    h.primary.configure({"track_commit_timestamp": setting})
    h.primary.restart()


def test_times_that_the_plant_has_dropped_do_not_come_back(new_lab):
    h, mirror = start(new_lab)
    with h.primary.connect() as session:
        session.execute("SET synchronous_commit = off")
        session.execute("DO $$ BEGIN FOR n IN 1..1000 LOOP PERFORM txid_current(); COMMIT; END LOOP; END $$")
    work(h)
    switch(h, "off")
    work(h)
    restart_cleanly(mirror)
    h.primary.sql("CHECKPOINT")
    work(h)
    restart_cleanly(mirror)
    switch(h, "on")
    work(h)
    query = "SELECT array_agg(pg_xact_commit_timestamp(xmin)::text ORDER BY n) FROM notes"
    right, got = h.primary.value(query), wait_for(lambda: ask(mirror, query)[0], "an answer", PATIENCE)
    promise(got == right, f"{got}, where the plant has {right}")


def test_clean_restarts_after_the_switch_find_no_damage(new_lab):
    h, mirror = start(new_lab)
    switch(h, "off")
    for restarts in range(1, 7):
        h.primary.sql("CHECKPOINT")
        work(h)
        restart_cleanly(mirror)
        findings = [line for line in mirror.log().splitlines() if DAMAGE in line]
        promise(not findings and builds(mirror) == 1, f"after {restarts} restarts: {findings}")
