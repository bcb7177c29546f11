"""What each version's replay does to its files is foreseen exactly, so sound files raise no alarm."""

from pathlib import Path

import psycopg
import pytest
from files_tools import (
    PAGE,
    ask,
    commit_unhinted,
    file_of,
    fill,
    flip,
    keeping,
    kill,
    make_visible,
    mending,
    overwrite,
    pgdata,
    recheck,
    settle,
)
from plant_tools import PATIENCE, assert_mirrored

from lab import wait_for

pytestmark = pytest.mark.real_disk

KINDS_OF_CHANGE = """
CREATE TABLE mix (n int, t text, p point, a int[], big text)
CREATE INDEX ON mix (n); CREATE INDEX ON mix USING hash (n); CREATE INDEX ON mix USING gin (a)
CREATE INDEX ON mix USING gist (p); CREATE INDEX ON mix USING spgist (t); CREATE INDEX ON mix USING brin (n)
CREATE EXTENSION IF NOT EXISTS bloom; CREATE INDEX ON mix USING bloom (n)
INSERT INTO mix SELECT n % 700, md5(n::text), point(n%97, n), ARRAY[n%50, n] FROM generate_series(1, 9000) n
UPDATE mix SET big = (SELECT string_agg(md5(k::text), '') FROM generate_series(1, 300) k) WHERE n = 3
CHECKPOINT
VACUUM mix
DELETE FROM mix WHERE n % 3 > 0
CHECKPOINT
VACUUM (FREEZE) mix
INSERT INTO mix SELECT 1, 'same', point(1, 1), ARRAY[1] FROM generate_series(1, 3000)
DELETE FROM mix WHERE t = 'same'
VACUUM mix
CREATE INDEX ON mix USING gist (p); CREATE INDEX ON mix USING hash (t); CREATE INDEX ON mix USING gin (a)
INSERT INTO ticks (id) VALUES (-1) ON CONFLICT (id) DO UPDATE SET era = 'again'
CREATE TABLE frozen (n int); COPY frozen FROM PROGRAM 'seq 5000' (FREEZE)
CREATE UNLOGGED TABLE loose (n serial PRIMARY KEY); INSERT INTO loose DEFAULT VALUES
CREATE UNLOGGED TABLE tied AS SELECT 1 n; ALTER TABLE tied SET LOGGED
BEGIN; CREATE TABLE undone AS SELECT generate_series(1, 1000); ROLLBACK
BEGIN; SAVEPOINT a; INSERT INTO frozen VALUES (1); SAVEPOINT b; DELETE FROM frozen; ROLLBACK TO b; COMMIT
BEGIN; INSERT INTO frozen VALUES (2); DROP TABLE tied; PREPARE TRANSACTION 'p'
COMMIT PREPARED 'p'
BEGIN; SELECT FROM frozen FOR SHARE; SAVEPOINT a; SELECT FROM frozen FOR UPDATE; COMMIT
ALTER TABLE frozen SET TABLESPACE space
CREATE MATERIALIZED VIEW seen AS SELECT n FROM mix; REFRESH MATERIALIZED VIEW seen
VACUUM FULL pg_class
VACUUM FULL pg_database
CREATE DATABASE other
ALTER DATABASE other SET TABLESPACE space
CREATE DATABASE gone
DROP DATABASE gone
TRUNCATE late
"""


@pytest.mark.parametrize("checksums", [False, True])
@pytest.mark.three_versions
def test_no_kind_of_change_is_taken_for_damage(start_lab, checksums):
    settings = {"max_prepared_transactions": 2, "track_commit_timestamp": "on", "wal_compression": checksums}
    h = start_lab(fill, checksums=checksums, primary_settings=settings).historian
    (mirror,) = h.mirrors
    (h.primary.home / "space").mkdir()
    h.primary.site.hand_over(h.primary.home / "space")
    h.primary.sql(
        psycopg.sql.SQL("CREATE TABLESPACE space LOCATION {}").format(str(h.primary.home / "space"))
    )
    for line in KINDS_OF_CHANGE.strip().splitlines():
        h.primary.sql(line)
    commit_unhinted(h)
    h.primary.sql("DROP TABLE loose; UPDATE mix SET n = n + 1 WHERE n < 100")
    h.sync()
    recheck(h, mirror, kill)
    settle(h)
    recheck(h, mirror, type(mirror).stop)
    assert mirror.value("SHOW data_checksums") == "on"
    h.primary.sql("DROP TABLE mix CASCADE")  # Points cannot be compared.
    assert_mirrored(h)


def test_a_page_that_a_power_cut_tore_costs_no_rebuild_but_one_that_rotted_does(start_lab):
    """A plant without checksums logs no image of a page that it only marks, so a mirror writes none."""
    h = start_lab(fill, checksums=False).historian
    (mirror,) = h.mirrors

    def vacuum_and_crash(table):
        h.primary.sql(
            f"CREATE TABLE {table} WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 900) n"
        )
        settle(h)
        first_page = file_of(h, mirror, table).read_bytes()[:PAGE]
        make_visible(h, table)
        h.primary.sql(f"DELETE FROM {table} WHERE n = 300")  # Its second page is then logged whole.
        h.sync()
        mirror.stop()  # It writes all that it has changed, but makes no restartpoint.
        assert file_of(h, mirror, table).read_bytes()[:PAGE] == first_page
        return file_of(h, mirror, table)

    path = vacuum_and_crash("torn")
    with keeping(mirror, ask(h.primary)):
        overwrite(path, PAGE + PAGE // 2, bytes(PAGE // 2))
    assert mirror.value("SELECT sum(n) FROM torn") == sum(range(901)) - 300

    path = vacuum_and_crash("rotten")
    with mending(mirror, ask(h.primary)):
        flip(path, PAGE - 8)
    assert mirror.value("SELECT sum(n) FROM rotten") == sum(range(901)) - 300


def test_a_bit_that_replay_has_yet_to_clear_on_the_disk_is_no_wrong_bit(start_lab):
    changes = {
        "inserted": "INSERT INTO {} VALUES (0)",
        "copied": "COPY {} FROM PROGRAM 'seq 5'",
        "deleted": "DELETE FROM {} WHERE n = 1",
        "stays": "UPDATE {} SET n = 0 WHERE n = 300",
        "moves": "UPDATE {} SET n = 0 WHERE n = 1",
        "joins": "DELETE FROM {0} WHERE n = 300; UPDATE {0} SET n = 0 WHERE n = 1",
        "leaves": "DELETE FROM {0} WHERE n = 2; UPDATE {0} SET n = 0 WHERE n = 1",
    }
    h = start_lab(checksums=False).historian
    (mirror,) = h.mirrors
    for table in changes:  # A full page, and one with room.
        h.primary.sql(f"CREATE TABLE {table} AS SELECT generate_series(1, 300) n")
        make_visible(h, table)
    settle(h)
    for table, change in changes.items():
        h.primary.sql(change.format(table))
    h.sync()
    maps = [Path(f"{file_of(h, mirror, table)}_vm") for table in changes]
    for path in maps:
        path.touch()

    def judged():
        stamps = (pgdata(mirror) / "pgdiode.stamps").read_bytes()
        return all(path.stat().st_ctime_ns.to_bytes(8, "big") in stamps for path in maps)

    wait_for(lambda: judged() or "wrong bits" in mirror.log(), "the maps to be checked", PATIENCE)
    assert "wrong bits" not in mirror.log()
