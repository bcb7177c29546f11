"""Readers share the table of locks with replay, which dies if it finds that full."""

import contextlib

import psycopg
from small_labs import FOR_READERS, bring_up
from steps import add_readings, ended, repeating, within
from verdict import promise

HOARD = "SELECT count(pg_advisory_lock(n)) FROM generate_series(1, 5000000) n"


def test_a_reader_that_fills_the_table_of_locks_again_and_again_does_not_crash_the_standby(new_lab):
    lab = new_lab(FOR_READERS)
    h = lab.historian
    add_readings(h)
    bring_up(lab)
    mirror = h.mirrors[0]
    h.primary.sql("INSERT INTO readings (value) VALUES (1)")
    h.sync()

    def hoard():
        with contextlib.suppress(psycopg.Error), mirror.connect() as hoarder:
            hoarder.execute(HOARD)

    with contextlib.closing(mirror.connect()) as bystander, h.primary.connect() as plant:
        with repeating(hoard, 0.01), repeating(lambda: plant.execute("BEGIN; LOCK readings; COMMIT"), 0.005):
            lost = within(15, lambda: ended(bystander))
    promise(not lost, f"another connection {'was ended' if lost else 'goes on'}")
