"""Pages whose LSN takes more than a record's header to foresee. Sound ones pass, and older ones do not."""

import pytest
from files_tools import PAGE, ask, file_of, fill, kill, mending, overwrite, recheck, settle

pytestmark = pytest.mark.three_versions

# Few values make long chains of pages, which a vacuum deletes from, moves and squeezes.
HASHED = """
CREATE TABLE hashed (k int, n int) WITH (autovacuum_enabled = off);
CREATE INDEX buckets ON hashed USING hash (k);
INSERT INTO hashed SELECT n % 20, n FROM generate_series(1, 60000) n
"""


def vacuum_away(h, rows):
    h.primary.sql(f"DELETE FROM hashed WHERE {rows}")
    h.primary.vacuum("(INDEX_CLEANUP on) hashed")


def test_an_older_page_of_a_vacuumed_hash_index_is_found(start_lab):
    h = start_lab(lambda h: (fill(h), h.primary.sql(HASHED))).historian
    (mirror,) = h.mirrors
    for rows in ("n % 7 = 0", "k < 5 AND n > 9000", "k BETWEEN 5 AND 9 AND n < 50000", "k = 10"):
        vacuum_away(h, rows)
    settle(h)
    recheck(h, mirror, type(mirror).stop)

    path = file_of(h, mirror, "buckets")
    old = path.read_bytes()
    for n in (30011, 30031):  # The first has the page logged whole.
        vacuum_away(h, f"n = {n}")
    settle(h)
    with mending(mirror, ask(h.primary)):
        mirror.stop()
        new = path.read_bytes()
        at = next(at for at in range(PAGE, len(old), PAGE) if old[at : at + PAGE] != new[at : at + PAGE])
        overwrite(path, at, old[at : at + PAGE])


def test_a_nearly_empty_page_is_told_from_a_blank_one_in_compressed_wal(start_lab, add_tablespace):
    h = start_lab(fill).historian
    (mirror,) = h.mirrors
    add_tablespace(h, "space")
    methods = h.primary.value("SELECT enumvals FROM pg_settings WHERE name = 'wal_compression'") or ["on"]
    for method in sorted(set(methods) - {"off"}):
        h.primary.sql(
            f"CREATE TABLE by_{method} AS SELECT 1 n; SET wal_compression = {method};"
            f"CREATE INDEX ON by_{method} USING hash (n);"  # It soon has blank pages.
            f"INSERT INTO by_{method} SELECT generate_series(1, 6000);"
            f"ALTER INDEX by_{method}_n_idx SET TABLESPACE space;"
            f"CREATE TABLE one_{method} AS SELECT 1 n; ALTER TABLE one_{method} SET TABLESPACE space"
        )
    settle(h)
    assert bytes(PAGE) in file_of(h, mirror, f"by_{method}_n_idx").read_bytes()
    recheck(h, mirror, type(mirror).stop)

    h.primary.sql(f"SET wal_compression = {method}; ALTER TABLE one_{method} SET TABLESPACE pg_default")
    settle(h)
    with mending(mirror, ask(h.primary)):
        kill(mirror)  # Before it has had a look at the page.
        overwrite(file_of(h, mirror, f"one_{method}"), 0, bytes(PAGE))
