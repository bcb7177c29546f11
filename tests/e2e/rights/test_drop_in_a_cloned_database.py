"""A database that is made from a template has the template's OIDs."""

import pytest
from kits.rights import ALICE, audited, replay_held
from small_labs import bring_up
from steps import ask, within
from verdict import promise

from lab import wait_for


@pytest.mark.parametrize("dropped", ["pay", "scratch"])
def test_a_revocation_counts_though_a_copy_of_the_database_drops_that_table(new_lab, dropped):
    """The sender may not enter `works`."""
    lab = audited(new_lab)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    h.primary.sql("CREATE DATABASE works")
    with h.primary.connect(dbname="works") as works:
        works.execute(
            """REVOKE CONNECT ON DATABASE works FROM PUBLIC; GRANT CONNECT ON DATABASE works TO alice;
            CREATE TABLE pay AS SELECT 1 AS n; CREATE TABLE scratch (n int)"""
        )
    h.primary.sql("CREATE DATABASE staging TEMPLATE works")
    bring_up(lab)

    def read(server):
        return ask(server, "SELECT count(*) FROM pay", dbname="works", **ALICE)

    wait_for(lambda: read(mirror)[0], "alice to read")
    with replay_held(h):
        with h.primary.connect(dbname="staging") as staging:
            staging.execute(f"DROP TABLE {dropped}")
        with h.primary.connect(dbname="works") as works:
            works.execute("REVOKE ALL ON pay FROM pgdiode_readers")
        assert not read(h.primary)[0]
        lost = within(90, lambda: not read(mirror)[0], 0.5)
        promise(lost, "whether a new connection of alice's still reads the table")
