"""Damaging a mirror's pages, and waiting for the scrub's verdict."""

import files_tools
import psycopg
from files_tools import PAGE, file_of, fill, overwrite, settle
from forged_pages import forge_first_page, forge_page
from steps import ask, serving
from story import wait_for_copy

from lab import wait_for

SCRUB_OFTEN = {"mirror": {"postgres.scrub_hours": 0.001}}
IN_DOUBT = "nothing shows yet which is right"
BY_INDEX = "-c enable_seqscan=off"


def fill_loosely(h):
    """With room on the first page, the plant does not prune it, which would hide the lost deletions."""
    fill(h)
    h.primary.sql("UPDATE samples SET id = id + 200000 WHERE id BETWEEN 120 AND 185")
    h.primary.sql("VACUUM samples")


def count(database):
    return database.value("SELECT count(*) FROM samples")


def change_and_evict(h, path, command):
    """Returns the first page of the file at `path` as it was before."""
    before = path.read_bytes()[:PAGE]
    h.primary.sql(command)
    # Until the page has left every server's buffers, with no checkpoint that would log it whole again.
    for _ in range(2):
        h.primary.sql("INSERT INTO filler SELECT generate_series(1, 25000)")
    h.sync()
    assert path.read_bytes()[:PAGE] != before
    return before


def delete_100_rows(h, path):
    """Returns their page as it was before, in the file at `path`."""
    h.primary.sql("CREATE TABLE filler (n int) WITH (autovacuum_enabled = off, fillfactor = 10)")
    h.primary.sql("ALTER TABLE filler ADD wide char(400) DEFAULT ''")
    touch = "UPDATE samples SET value = value WHERE id = 100000; SELECT FROM samples WHERE id = 1 FOR UPDATE"
    change_and_evict(h, path, touch)
    return change_and_evict(h, path, "DELETE FROM samples WHERE id BETWEEN 1 AND 100")


def lose_a_write(h, path):
    """The file at `path` misses the deletion of 100 rows, and then gets that of one more on the same page."""
    overwrite(path, 0, delete_100_rows(h, path))
    h.primary.sql("DELETE FROM samples WHERE id = 101")
    h.primary.sql("DROP TABLE filler")
    h.sync()


def assert_harmed(h, mirror, table, rows):
    """It has that many rows, unless a sibling has contradicted it already."""
    try:
        found = mirror.value(f"SELECT count(*) FROM {table}")
        mended = "built a database" in mirror.log().partition("other bytes in page 0")[2]
        assert found == rows or (mended and found == h.primary.value(f"SELECT count(*) FROM {table}"))
    except psycopg.Error:
        wait_for(lambda: "other bytes in page 0" in mirror.log(), "the reason for that error")


def harm(h, mirror):
    """A mirror's replay would not read a page that had only lost the write."""
    path = file_of(h, mirror, "samples")
    old = delete_100_rows(h, path)
    change_and_evict(h, path, "DELETE FROM samples WHERE id = 101")
    forge_first_page(path, old)
    # The plant must set that page's hints now. After a checkpoint they would bring its image, and mend it.
    h.primary.wait_for_snapshots()
    h.primary.sql("DROP TABLE filler")
    h.sync()
    assert count(h.primary) == 99_899 and files_tools.ask(h.primary)
    assert_harmed(h, mirror, "samples", 100_000)


def warned(mirror, words):
    return mirror.wait_until(lambda status: words in str(status.get("warnings")), f"warn that {words}")


def set_full_page_writes(h, value):
    h.primary.sql(f"ALTER SYSTEM SET full_page_writes = {value}")
    h.primary.sql("SELECT pg_reload_conf()")

    def is_in_force():
        h.primary.sql("CHECKPOINT")
        return h.primary.value("SELECT full_page_writes FROM pg_control_checkpoint()") == (value == "on")

    wait_for(is_in_force, "the checkpointer to act on the setting")


def rows_by_index_alone(mirror):
    with mirror.connect() as session:
        session.execute("SET enable_seqscan = off; SET enable_bitmapscan = off")
        return session.execute("SELECT count(id) FROM samples WHERE id < 9").fetchone()[0]


def forge(start_lab, schema, changes):
    """`changes` has an index, a block, and bytes with their replacement. Returns the harmed mirror, which is
    open, and its sibling, which is down."""
    h = start_lab(
        lambda h: h.primary.sql(schema),
        receivers=1,
        mirrors=2,
        buffers_mb=16,
        config=SCRUB_OFTEN,
        primary_settings={"autovacuum": "off"},
    ).historian
    wait_for_copy(h)
    settle(h)
    harmed, sound = h.mirrors
    sound.stop()
    harmed.stop()
    for index, named, right, wrong in changes:
        path = file_of(h, harmed, index)
        block = path.read_bytes().index(right) // PAGE if named is None else named
        page = path.read_bytes()[block * PAGE :][:PAGE]
        assert right in page
        forge_page(path, block, page.replace(right, wrong))
    harmed.start()
    wait_for(lambda: serving(harmed), "the mirror to open")
    return harmed, sound


def outrun_the_sender(h):
    """Stops it, and has the primary remove WAL that it has not read."""
    h.sender.stop()
    drop = "SELECT count(pg_drop_replication_slot(slot_name)) FROM pg_replication_slots"
    wait_for(lambda: ask(h.primary, drop)[0], "the slot to be dropped")
    for _ in range(3):
        h.primary.sql("SELECT pg_logical_emit_message(true, 'lost', ''); SELECT pg_switch_wal(); CHECKPOINT")


def lose_wal(h):
    before = wait_for_copy(h)
    outrun_the_sender(h)
    h.sender.start()
    wait_for(lambda: wait_for_copy(h) != before, "the copy that follows a gap", 120)
