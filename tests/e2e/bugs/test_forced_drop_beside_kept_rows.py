"""The sender keeps no owner from dropping a database."""

import psycopg
import pytest
from small_labs import FOR_READERS, bring_up
from steps import within
from verdict import open_bug, promise

from lab import wait_for

KEPT = open_bug("the sender's sleeping sessions never leave, and the owner may not end them", race=True)


@pytest.mark.parametrize("seconds", [pytest.param(5, marks=KEPT), 0])
def test_an_owner_who_repeats_a_forced_drop_succeeds(new_lab, seconds):
    lab = new_lab(FOR_READERS, config={"sender": {"primary.keep_old_rows_s": seconds}})
    primary = lab.historian.primary
    primary.sql("CREATE ROLE tester")
    primary.sql("CREATE DATABASE trial OWNER tester")
    bring_up(lab)
    sleepers = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND datname = 'trial'"
    wait_for(lambda: not seconds or primary.value(sleepers), "the sender to keep old rows", 120)
    errors = []
    with primary.connect() as owner:
        owner.execute("SET ROLE tester")

        def drop():
            try:
                return owner.execute("DROP DATABASE trial WITH (FORCE)")
            except psycopg.errors.InsufficientPrivilege as error:
                errors.append(str(error))
                return None

        dropped = within(15, drop, 0.5)
    promise(dropped, f"{len(errors)} tries failed: {set(errors)}")
