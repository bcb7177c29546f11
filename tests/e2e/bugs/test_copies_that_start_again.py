"""No first copy comes, because each attempt is abandoned before it ends."""

import contextlib
import itertools

import psycopg
from kits.copies import copied
from small_labs import FOR_COPIES
from steps import repeating, within
from verdict import open_bug, promise

SLOW = {"sender": {"copy.max_mb_per_s": 8}}
# 41 MB of pages, from little WAL.
SPARSE = "CREATE TABLE sparse WITH (fillfactor = 10) AS SELECT generate_series(1, 110000) AS n"


@open_bug("each such command makes the sender abandon its copy", race=True)
def test_a_plant_that_keeps_copying_databases_by_file_is_copied(new_lab):
    """A copy takes about 5 s, and a database is made every 2 s."""
    lab = new_lab(FOR_COPIES, mirrors=0, config=SLOW)
    h = lab.historian
    by_file = "STRATEGY file_copy" if int(h.primary.value("SHOW server_version_num")) >= 150000 else ""

    def remake():
        with contextlib.suppress(psycopg.Error):
            h.primary.sql("DROP DATABASE IF EXISTS scratch")
            h.primary.sql(f"CREATE DATABASE scratch TEMPLATE template0 ALLOW_CONNECTIONS false {by_file}")

    with repeating(remake, 2):
        lab.start()
        done = within(25, lambda: copied(h))
    promise(done, h.sender.log_tail(3))


@open_bug("each pass reads the plant from the start", race=True)
def test_a_copy_ends_though_the_sender_never_lasts_for_a_whole_one(new_lab):
    """A copy takes 8 s, and the sender has six lives of 4 s."""
    lab = new_lab(FOR_COPIES, mirrors=0, config=SLOW)
    h = lab.historian
    h.primary.sql(SPARSE)
    lab.start()
    for life in itertools.count(1):
        h.sender.wait_for_state()
        if within(4, lambda: copied(h)) or life == 6:
            break
        h.sender.stop()
        h.sender.start()
    promise(copied(h), f"in its life number {life}: {h.sender.status().get('plant', {}).get('base_copy')}")
