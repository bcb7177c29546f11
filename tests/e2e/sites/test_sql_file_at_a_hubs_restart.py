"""`site apply` fails with a new SQL file, even if the same change restarts the hub."""

import pytest
from small_site import APPLY, HUB, read, wait_to_read
from verdict import promise

SQL_DIR = 'sql_dir = "/etc/pgdiode/sql"\n'
ASSETS = "SELECT count(*) FROM corporate.assets"


@pytest.mark.parametrize("restarts", [False, True], ids=["reload", "restart"])
def test_an_apply_fails_if_its_new_sql_file_does(site, restarts):
    site.a.run("mkdir -m 755 /etc/pgdiode/sql")
    site.a.write("/etc/pgdiode/sql/a.sql", "CREATE SCHEMA corporate; SELECT 1 AS tag INTO corporate.assets")
    site.start(site.hub().replace("[hub]\n", f"[hub]\n{SQL_DIR}"))
    site.join()
    wait_to_read(HUB, ASSETS)

    site.a.write("/etc/pgdiode/sql/b.sql", "CREATE TABLE corporate.owners (name txt)")
    if restarts:
        site.edit(SQL_DIR, f"{SQL_DIR}postgres.max_connections = 100\n")
    applied = site.a.attempt(APPLY)
    promise(
        applied.returncode != 0 and "b.sql" in applied.stdout,
        f"it says {applied.stdout!r}, and a reader gets {read(HUB, ASSETS)}",
    )
