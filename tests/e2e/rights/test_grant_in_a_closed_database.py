"""A database that refuses connections holds a dangerous grant, and the plant opens or copies it."""

import time

import pytest
from kits.rights import ADD_ALICE, ALICE
from small_labs import FOR_READERS, bring_up
from steps import ask, ended, within
from verdict import promise

from lab import wait_for
from lab.plant import PATIENCE


@pytest.mark.parametrize(
    "change", ["ALTER DATABASE sealed ALLOW_CONNECTIONS true", "CREATE DATABASE copied TEMPLATE sealed"]
)
def test_its_holder_never_gets_to_use_it(new_lab, change):
    lab = new_lab(FOR_READERS)
    h, mirror, database = lab.historian, lab.historian.mirrors[0], change.split()[2]
    h.primary.sql(f"{ADD_ALICE}; CREATE TABLE t ()")
    h.primary.sql("CREATE DATABASE sealed")
    with h.primary.connect(dbname="sealed") as plant:
        plant.execute("CREATE TABLE t (); GRANT EXECUTE ON FUNCTION pg_read_file(text) TO alice")
    h.primary.sql("ALTER DATABASE sealed ALLOW_CONNECTIONS false")
    bring_up(lab)
    files = []

    def refused():
        files.append(ask(mirror, "SELECT pg_read_file('PG_VERSION')", dbname=database, **ALICE)[0])
        return "pg_read_file" in str(mirror.status()["warnings"])

    with mirror.connect() as bystander:
        # The mirror looks at once after a quiet time, and then not again for 2 s.
        time.sleep(3)
        h.primary.sql("CREATE TABLE earlier (n int)")
        h.sync(PATIENCE)
        time.sleep(0.3)
        h.primary.sql(change)
        assert within(PATIENCE, refused, 0.01)
        promise(not any(files), f"alice read the file {sum(map(bool, files))} times")
        wait_for(lambda: ask(mirror, "SELECT 1", dbname=database)[0], "others to be let in", PATIENCE)
        assert not ended(bystander)
