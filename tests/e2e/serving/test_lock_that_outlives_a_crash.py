"""A transaction that a crash has ended leaves no record. Its locks end with it, whatever is prepared."""

import contextlib

import pytest
from small_labs import FOR_READERS, bring_up
from steps import ask, brief, within
from verdict import promise

from lab import wait_for

LOCKED = "SELECT count(*) FROM pg_locks WHERE mode = 'AccessExclusiveLock' AND relation = 'meters'::regclass"
READ = "SELECT count(*) FROM meters"


@pytest.mark.parametrize("prepared", [True, False])
def test_a_table_can_be_read_after_the_plant_has_crashed_in_a_migration(new_lab, cleanup, prepared):
    lab = new_lab(FOR_READERS, primary_settings={"max_prepared_transactions": 2})
    h = lab.historian
    (mirror,) = h.mirrors
    h.primary.sql("CREATE TABLE meters AS SELECT 1 AS n; CREATE TABLE orders (n int)")
    bring_up(lab)
    if prepared:
        h.primary.sql("BEGIN; INSERT INTO orders VALUES (1); PREPARE TRANSACTION 'in doubt'")
    migration = cleanup.enter_context(contextlib.closing(h.primary.connect()))
    migration.execute("BEGIN; ALTER TABLE meters ADD note text")
    wait_for(lambda: within(5, lambda: mirror.value(LOCKED)), "replay to take the lock", 120)

    h.primary.restart(crash=True)
    assert h.primary.value(READ) == 1
    h.primary.sql("CHECKPOINT")
    h.sync(120)
    mirror.wait_for_state("live", timeout=120)
    answers = []

    def read():
        answers.append(ask(mirror, READ, options="-c lock_timeout=2s"))
        return answers[-1][0]

    promise(within(20, read), f"the last answer: {answers[-1]}; the mirror: {brief(mirror)}")
