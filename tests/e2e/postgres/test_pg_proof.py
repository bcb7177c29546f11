"""Sound pages differ between a plant and its mirrors in many ways. None of them may raise an alarm."""

import concurrent.futures
import threading

import pytest
from files_tools import DAMAGE, builds, file_of, make_visible, settle
from story import send_a_copy, wait_for_copy

from lab import wait_for

pytestmark = pytest.mark.three_versions

SCHEMA = """
CREATE TABLE hot (id int PRIMARY KEY, n int, span int4range, tags int[], serial serial);
CREATE INDEX ON hot (n);
CREATE INDEX ON hot USING hash (n);
CREATE INDEX ON hot USING gist (span);
CREATE INDEX ON hot USING spgist (span);
CREATE INDEX ON hot USING gin (tags);
CREATE INDEX ON hot USING brin (n);
CREATE UNLOGGED TABLE scratch AS SELECT generate_series(1, 10000) n;
CREATE FUNCTION held(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql
    AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN n; END';
CREATE TABLE upserted (id int PRIMARY KEY);
CREATE INDEX ON upserted (held(id));
"""
CHURN = [
    "INSERT INTO hot SELECT k, k % 99, int4range(k, k + 5), ARRAY[k % 9] FROM generate_series(1, 6000) k"
    " ON CONFLICT (id) DO UPDATE SET n = hot.n + 1 WHERE random() < 0.2",
    "SELECT FROM hot WHERE n % 7 = 0 FOR SHARE",
    "BEGIN; DELETE FROM hot WHERE n % 5 = 0; ROLLBACK",
    "DELETE FROM hot WHERE id > 3000 OR random() < 0.1",
    "CREATE TABLE brief AS SELECT * FROM hot; TRUNCATE brief; DROP TABLE brief",
    "VACUUM hot",
]


def proof_after(mirror, witness, earlier):
    def proved(status):
        files = status["files"]
        # A scrub that is due every 4 s is truly late at times.
        assert set(status["warnings"]) <= {"its scrub is overdue"} and DAMAGE not in mirror.log()
        return files["proved_by"] == witness and files["proved_at"] != earlier

    return mirror.wait_until(proved, f"prove its pages by the {witness}")["files"]


def first_page(path):
    return path.read_bytes()[:8192]


@pytest.mark.parametrize("checksums", [False, True])
def test_a_busy_plant_and_its_mirrors_prove_each_other(start_lab, checksums, size):
    h = start_lab(
        lambda h: h.primary.sql(SCHEMA),
        mirrors=2,
        checksums=checksums,
        config={"mirror": {"postgres.scrub_hours": 0.001}},
    ).historian
    wait_for_copy(h)
    h.primary.sql("CREATE TABLE cold AS SELECT generate_series(1, 100000) n")
    make_visible(h, "cold")
    done = threading.Event()

    def churn():
        while not done.is_set():
            for command in CHURN:
                h.primary.sql(command)

    def pages_of(table):
        on_plant = h.primary.data_dir / h.primary.value("SELECT pg_relation_filepath(%s)", table)
        return first_page(on_plant), first_page(file_of(h, h.mirrors[0], table))

    with concurrent.futures.ThreadPoolExecutor() as pool, h.primary.connect() as holder:
        holder.execute("SELECT pg_advisory_lock(1)")
        jobs = [pool.submit(h.primary.sql, "INSERT INTO upserted VALUES (1) ON CONFLICT DO NOTHING")]
        try:
            wait_for(lambda: h.primary.value("SELECT count(*) FROM pg_locks WHERE NOT granted"), "the upsert")
            h.primary.sql("CREATE TABLE flushed ()")
            settle(h)
            token = b"\xfe\xff"
            assert [token in page[-32:] for page in pages_of("upserted")] == [True, False]
            theirs, ours = pages_of("cold")
            came_whole = ours[10] & 4  # A checkpoint came before the vacuum, so it has PD_ALL_VISIBLE.
            assert (theirs[:8] != ours[:8]) == (checksums and not came_whole), "their LSNs"
            jobs.append(pool.submit(churn))
            for _ in range(size(1, 20)):
                copy = send_a_copy(h)
                settle(h)
                begun = {mirror: mirror.status()["files"]["proved_at"] for mirror in h.mirrors}
                for mirror in h.mirrors:
                    wait_for(
                        lambda: f"pages are the same as in base copy {copy}" in mirror.log(), "the proof"
                    )
                # The pass that ends next may have begun before the tables were on both disks.
                ended = {mirror: proof_after(mirror, "siblings", begun[mirror]) for mirror in h.mirrors}
                for mirror in h.mirrors:
                    assert proof_after(mirror, "siblings", ended[mirror]["proved_at"])["proved_pages"] > 2000
        finally:
            done.set()
            holder.execute("SELECT pg_advisory_unlock(1)")
        for job in jobs:
            job.result()
    for mirror in h.mirrors:
        assert "other bytes" not in mirror.log() and "differs from its mirrors" not in mirror.log()
        assert builds(mirror) == 1
