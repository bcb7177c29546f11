"""The rows that the sender keeps on the plant lose their long values in a concurrent rebuild."""

import psycopg
from small_labs import FOR_READERS, bring_up
from verdict import open_bug, promise

from lab import wait_for


@open_bug("a concurrent build does not wait for the rows that the sender keeps", race=True)
def test_kept_rows_fail_no_rewrite_on_the_plant(new_lab):
    config = {"sender": {"primary.keep_old_rows_s": 30}}
    lab = new_lab(FOR_READERS, primary_settings={"autovacuum": "off"}, config=config)
    h = lab.historian
    h.primary.sql("CREATE TABLE captures (wave text); ALTER TABLE captures ALTER wave SET STORAGE EXTERNAL")
    h.primary.sql("INSERT INTO captures VALUES (repeat('a', 6000))")
    bring_up(lab)
    keeps = "SELECT count(xmin) > 0 FROM pg_replication_slots"
    wait_for(lambda: h.primary.value(keeps), "the sender to keep rows", 120)
    h.primary.sql("UPDATE captures SET wave = repeat('b', 6000)")
    h.primary.sql("REINDEX TABLE CONCURRENTLY captures")
    try:
        error = h.primary.sql("VACUUM FULL captures")
    except psycopg.errors.DataCorrupted as failure:
        error = str(failure)
    promise(not error, error or "")
