"""A gap is cured in place by the pages that changed, and a patch that does not fit is refused."""

import time

import pytest
from files_tools import as_superuser
from plant_tools import PATIENCE, Snapshot, answer, assert_mirrored, rebuild, start_primary, wait_for_answer

from lab import compare, copies

PATCHES = {"sender": {"copy.patch_from_mb": 0}}
BY_INDEX = "SET enable_seqscan = off; SET enable_bitmapscan = off"
# Nothing but the test may touch what it changes in the gap, or WAL would mend a wrong patch.
QUIET = {"autovacuum": "off", "max_prepared_transactions": 2}


def version(primary):
    return int(primary.value("SHOW server_version_num")) // 10000


def prepare(historian):
    primary = historian.primary
    copies.add_history(historian, 30)
    compare.install_amcheck(historian)
    primary.sql("CREATE EXTENSION pg_visibility; GRANT ALL ON ALL FUNCTIONS IN SCHEMA public TO PUBLIC")
    for name in ("thinned", "shrunk", "dropped", "fresh"):
        primary.sql(f"CREATE TABLE {name} AS SELECT generate_series(1, 20000) n; CREATE INDEX ON {name} (n)")
    primary.sql("CREATE INDEX ON thinned USING brin (n) WITH (pages_per_range = 1)")
    primary.sql("CREATE INDEX ON thinned USING spgist ((n::text))")
    primary.sql("VACUUM thinned, shrunk")
    primary.sql("CREATE DATABASE model")
    with primary.connect(dbname="model") as model:
        model.execute("CREATE TABLE gauge AS SELECT 100 n; GRANT SELECT ON gauge TO PUBLIC")


def copy_files(primary, name, options=""):
    strategy = "STRATEGY file_copy" if version(primary) >= 15 else ""
    primary.sql(f"CREATE DATABASE {name} TEMPLATE model {strategy} {options}")


def set_traps(primary, checksums):
    copy_files(primary, "child")  # Its pages keep their old LSNs.
    primary.sql("CREATE TABLE places AS SELECT point(n % 300, n / 300) p FROM generate_series(1, 30000) n")
    primary.sql("CREATE INDEX ON places USING gist (p)")  # So may those of a sorted build.
    primary.sql("DELETE FROM thinned WHERE n % 7 = 0")  # This clears bits of a map, and moves no LSN there.
    primary.sql("DELETE FROM shrunk WHERE n > 1000; DROP TABLE dropped")
    primary.sql("VACUUM shrunk, fresh")  # Without checksums, this marks pages and moves no LSN.

    primary.configure({"wal_level": "minimal", "max_wal_senders": 0})
    primary.restart()
    primary.sql("CREATE TABLE unlogged_load AS SELECT generate_series(1, 100000) n")  # Its pages have no LSN.
    primary.configure({"wal_level": "replica", "max_wal_senders": 10})
    primary.stop()
    if not checksums:
        primary.site.run([primary.bin_dir / "pg_checksums", "--enable", "--no-sync", primary.home / "data"])
    primary.start()
    primary.wait_until_ready()


def file_of(mirror, path):
    (found,) = mirror.data_dir.glob(f"db-*/pgdata/{path}")
    return found


@pytest.mark.parametrize("checksums", [True, False])
@pytest.mark.three_versions
def test_a_gap_is_cured_in_place_through_kills(start_lab, checksums):
    h = start_lab(prepare, config=PATCHES, checksums=checksums, primary_settings=QUIET).historian
    primary, mirror = h.primary, h.mirrors[0]
    copies.wait_until_sent(h)
    whole = copies.copy_bytes(h.sender)
    cold, shrunk, dropped = (
        primary.value("SELECT pg_relation_filepath(%s)", name) for name in ("history", "shrunk", "dropped")
    )
    inode = file_of(mirror, cold).stat().st_ino
    primary.sql("UPDATE history SET value = 0 WHERE n = 1")  # The mirror has this only in its buffers.
    copies.stop_shipping(h)
    set_traps(primary, checksums)
    copies.open_gap(h)
    assert copies.copy_bytes(h.sender) < whole / 2
    assert mirror.value("SELECT count(*) FROM shrunk") == 20000, "it skips nothing unasked"
    # Readers may have lost a table that the plant has dropped, so only the operator reads it.
    as_superuser(h, mirror, "DO $$BEGIN ASSERT (SELECT count(*) FROM dropped) = 20000; END$$")

    mirror.run("reseed")
    if checksums:
        mirror.wait_until(lambda status: status.get("building"), "take the order")
        mirror.kill()
        mirror.start()
        deadline = time.monotonic() + PATIENCE
        while not (mirror.data_dir / "building/pgdata").exists():
            assert (
                time.monotonic() < deadline and "built a database" not in mirror.log().partition("patches")[2]
            )
        for delay in (0, 0.05, 0.1, 0.15, 0.2, 0.3):
            time.sleep(delay)
            mirror.kill()
            mirror.start()
    mirror.wait_for_state("live", timeout=PATIENCE)

    # Before any query on the primary, whose hints would come as images of pages.
    assert file_of(mirror, cold).stat().st_ino == inode
    assert mirror.log().count("built a database") <= 2
    assert file_of(mirror, shrunk).stat().st_size == (primary.data_dir / shrunk).stat().st_size
    assert not list(mirror.data_dir.glob(f"db-*/pgdata/{dropped}*"))
    with mirror.connect() as session:
        session.execute(BY_INDEX)
        for query, expected in {
            "SELECT count(*) FROM thinned WHERE n > 0": 17143,
            "SELECT count(*) FROM thinned WHERE n::text ~>=~ '9990'": 9,
            "SELECT count(*) FROM places WHERE p <@ box '(0,0),(9,9)'": 99,
            "SELECT count(*) FROM unlogged_load": 100000,
            "SELECT count(*) FROM history WHERE n > 0": 330000,
            "SELECT bool_and(all_visible) FROM pg_visibility('fresh')": True,
        }.items():
            assert session.execute(query).fetchone()[0] == expected, query
    wait_for_answer(mirror, "SELECT n FROM gauge", 100, dbname="child")
    assert compare.corruption(mirror) == []
    primary.sql("DROP TABLE places")  # Points have no hash to compare them by.
    assert_mirrored(h)
    assert "patches the database in place" in mirror.run("logbook").stdout

    if not checksums:
        rebuild(mirror)  # From the whole copy, the WAL up to the gap, and the patch.
        assert_mirrored(h)


def like_work_with_other_values(primary, restored):
    """Every page ends with the same LSN, or an older one."""
    primary.sql(f"UPDATE thinned SET n = n + {2 if restored else 1} WHERE n <= 100")
    return "that differ here"


def another_end_of_one_transaction(primary, restored):
    """Every digest matches."""
    primary.sql("ROLLBACK PREPARED 'spans'" if restored else "COMMIT PREPARED 'spans'")
    return "did not end so on the plant"


@pytest.mark.parametrize("diverge", [like_work_with_other_values, another_end_of_one_transaction])
def test_a_fork_that_hides_in_a_gap_is_refused(start_lab, diverge):
    h = start_lab(prepare, config=PATCHES, checksums=False, primary_settings=QUIET).historian
    primary, mirror = h.primary, h.mirrors[0]
    primary.sql("BEGIN; INSERT INTO fresh SELECT generate_series(1, 2000); PREPARE TRANSACTION 'spans'")
    primary.stop()
    snapshot = Snapshot(primary)
    start_primary(h)
    diverge(primary, restored=False)
    copies.stop_shipping(h)
    before = compare.contents(mirror)

    primary.stop()
    snapshot.restore()
    start_primary(h)
    primary.sql("SELECT pg_drop_replication_slot('pgdiode')")
    refusal = diverge(primary, restored=True)
    copies.open_gap(h)
    mirror.run("reseed")
    mirror.wait_until(lambda status: refusal in status["trouble"], "refuse the patch")
    assert compare.contents(mirror) == before

    h.sender.run("resend", "--copy")
    assert_mirrored(h)


@pytest.mark.three_versions
def test_a_patch_on_request_and_a_database_made_again_under_its_oid(start_lab):
    config = {"mirror": {"at_a_gap": "reseed"}, "sender": {"copy.patch_from_mb": 0}}
    h = start_lab(prepare, config=config, primary_settings=QUIET).historian
    primary, mirror = h.primary, h.mirrors[0]
    copies.stop_shipping(h)
    since = primary.value("SELECT redo_lsn::text FROM pg_control_checkpoint()")
    mirror.stop()
    h.sender.wipe()  # A replacement knows nothing of the plant's files, and sends them whole.
    primary.sql("DELETE FROM thinned WHERE n > 5")
    copies.recycle_wal(primary)
    h.sender.start()
    copies.wait_until_sent(h)
    whole = copies.copy_bytes(h.sender)
    h.sender.run("resend", "--since", since)
    h.sender.wait_until(lambda _: "is a patch" in h.sender.log(), "begin a patch")
    copies.wait_until_sent(h)
    assert copies.copy_bytes(h.sender) < 1.25 * whole
    mirror.start()
    wait_for_answer(mirror, "SELECT count(*) FROM thinned", 5)
    assert "patches the database in place" in mirror.log()
    assert_mirrored(h)
    if version(primary) < 15:
        return

    oid = primary.value("SELECT oid FROM pg_database WHERE datname = 'model'")
    copies.stop_shipping(h)
    primary.sql("DROP DATABASE model")
    primary.sql(f"CREATE DATABASE model TEMPLATE template0 STRATEGY file_copy OID {oid}")
    copies.open_gap(h)
    mirror.wait_until(lambda status: "that differ here" in status["trouble"], "refuse the patch")
    # Readers have no right to the new one, and the plant's report of that counts for the old one too.
    wait_for_answer(mirror, "SELECT n FROM gauge", None, dbname="model")
    assert answer(mirror, "SELECT 1") == 1
    primary.sql("GRANT CONNECT ON DATABASE model TO pgdiode_readers")
    wait_for_answer(mirror, "SELECT n FROM gauge", 100, dbname="model")
