"""A rebuilt catalog's new file counts from a record before the commit, but sessions hear of it only then."""

import re
from contextlib import closing

import psutil
import psycopg
import pytest
from files_tools import kill, pgdata
from small_labs import FOR_READERS, bring_up
from steps import ask, lsn_number, serving, within
from verdict import promise

from lab import plant, wait_for

PATIENCE = 120
ANSWER = "SELECT max(n), current_setting('pgdiode.state') FROM readings"
SWAP = "ALTER TABLE readings RENAME TO retired; ALTER TABLE migrated RENAME TO readings"


def crash_while_rebuilding(primary, catalog):
    """Between the change of pg_filenode.map and the commit. `commit_delay` stands for a slow disk."""
    file = primary.data_dir / primary.value("SELECT pg_relation_filepath(%s)", catalog)
    relation_map = file.with_name("pg_filenode.map")
    before = relation_map.read_bytes()
    with closing(primary.connect()) as admin:
        admin.execute("SET commit_delay = 100000; SET commit_siblings = 0")
        backend = psutil.Process(admin.info.backend_pid)
        admin.pgconn.send_query(f"VACUUM FULL {catalog}".encode())
        wait_for(lambda: relation_map.read_bytes() != before, "the new map", PATIENCE, interval=0.001)
        backend.suspend()
        primary.kill()
    plant.start(primary)


@pytest.mark.long
def test_no_session_keeps_the_old_file_of_a_catalog_that_was_rebuilt_as_the_plant_crashed(new_lab, cleanup):
    lab = new_lab(FOR_READERS, audit_mirrors=1, primary_settings={"autovacuum": "off"})
    h = lab.historian
    h.primary.sql("CREATE TABLE readings AS SELECT 1 AS n; CREATE TABLE migrated AS SELECT 2 AS n")
    bring_up(lab)
    sessions = [cleanup.enter_context(closing(mirror.connect())) for mirror in h.mirrors]
    for session in sessions:
        session.execute(ANSWER)
    crash_while_rebuilding(h.primary, "pg_class")
    h.primary.sql(SWAP)
    for mirror in h.mirrors:
        wait_for(lambda: ask(mirror, ANSWER)[0] == 2 and serving(mirror), "the new table", PATIENCE)

    def answer(session):
        try:
            return session.execute(ANSWER).fetchone()
        except psycopg.Error as error:
            return str(error)

    within(10, lambda: all(answer(session)[0] != 1 for session in sessions))
    seen = [answer(session) for session in sessions]
    promise((1, "live") not in seen, f"the plant and new sessions have row 2, and older ones answer {seen}")


@pytest.mark.long
def test_roles_are_still_watched_after_such_a_crash(new_lab):
    lab = new_lab(FOR_READERS, primary_settings={"autovacuum": "off"})
    h, (mirror,) = lab.historian, lab.historian.mirrors
    h.primary.sql("CREATE USER alice PASSWORD 'secret' IN ROLE pgdiode_readers")
    bring_up(lab)
    crash_while_rebuilding(h.primary, "pg_authid")
    h.sync(PATIENCE)
    h.primary.sql("CREATE USER bob PASSWORD 'secret' IN ROLE pgdiode_readers; ALTER USER alice SUPERUSER")
    h.sync(PATIENCE)

    right = {"alice": None, "bob": "off"}

    def logins():
        return {user: ask(mirror, "SHOW is_superuser", user=user, password="secret")[0] for user in right}

    within(20, lambda: logins() == right)
    promise(logins() == right, f"asked whether they are superusers, they answer {logins()}")


@pytest.mark.parametrize("catalog", ["pg_class", "pg_authid"])
def test_a_crashed_mirror_is_not_consistent_before_the_map_that_it_has_written(new_lab, catalog):
    """The first login would panic at a catalog with no pages, and so again at each start."""
    lab = new_lab(FOR_READERS, primary_settings={"autovacuum": "off"})
    h, (mirror,) = lab.historian, lab.historian.mirrors
    bring_up(lab)
    directory = h.primary.value("SELECT pg_relation_filepath(%s)", catalog).rpartition("/")[0]
    relation_map = pgdata(mirror) / directory / "pg_filenode.map"
    before, began = relation_map.read_bytes(), h.primary.lsn()
    with closing(h.primary.connect()) as admin:
        admin.execute("SET commit_delay = 100000; SET commit_siblings = 0")
        backend = psutil.Process(admin.info.backend_pid)
        plants_map = h.primary.data_dir / directory / "pg_filenode.map"
        admin.pgconn.send_query(f"VACUUM FULL {catalog}".encode())
        wait_for(lambda: plants_map.read_bytes() != before, "the new map", PATIENCE, interval=0.001)
        backend.suspend()
        try:
            wait_for(lambda: relation_map.read_bytes() != before, "the mirror's new map", PATIENCE)
            kill(mirror)
        finally:
            backend.resume()
    control = lab.site.run([h.primary.bin_dir / "pg_controldata", pgdata(mirror).resolve()]).stdout
    assert lsn_number(re.search(r"Minimum recovery ending location: +(\S+)", control)[1]) > lsn_number(began)
    mirror.start()
    wait_for(lambda: serving(mirror), "the mirror to be live", PATIENCE)
    assert "PANIC" not in mirror.log()
