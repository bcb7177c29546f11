"""An apply that restarts the hub does not fail for an SQL file that is sound and has not changed."""

import pytest
from small_site import APPLY, HUB, wait_to_read
from verdict import promise

SQL_DIR = 'sql_dir = "/etc/pgdiode/sql"\n'
TOTAL = "SELECT count(*) FROM total"


@pytest.mark.parametrize("mirror", ["runs", "is down"])
def test_more_connections_for_the_hub(site, mirror):
    """The same can happen if the apply itself restarts the mirror."""
    site.a.run("mkdir -m 755 /etc/pgdiode/sql")
    site.start(site.hub().replace("[hub]\n", f"[hub]\n{SQL_DIR}"), mirrors=["corp-b"])
    site.join()
    wait_to_read(HUB)
    site.a.write("/etc/pgdiode/sql/a.sql", "CREATE VIEW total AS SELECT count(*) FROM readings")
    site.a.run(APPLY)
    wait_to_read(HUB, TOTAL)
    site.edit(SQL_DIR, f"{SQL_DIR}postgres.max_connections = 100\n")
    if mirror != "runs":
        site.b.run("systemctl stop pgdiode-site")
    applied = site.a.attempt(APPLY)
    site.b.run("systemctl start pgdiode-site")
    wait_to_read(HUB, TOTAL)
    promise(applied.returncode == 0, applied.stdout)


def test_an_apply_that_breaks_a_file_fails_though_a_historian_is_silent(site):
    crew = '\n[[hub.group]]\nname = "night_crew"\n'
    site.a.run("mkdir -m 755 /etc/pgdiode/sql")
    site.start(site.hub().replace("[hub]\n", f"[hub]\n{SQL_DIR}") + crew, mirrors=["corp-b"])
    site.join()
    wait_to_read(HUB)
    site.a.write(
        "/etc/pgdiode/sql/a.sql", "CREATE VIEW total AS SELECT 1; GRANT SELECT ON total TO night_crew"
    )
    site.a.run(APPLY)
    site.edit(crew, "")
    site.edit(SQL_DIR, f"{SQL_DIR}postgres.max_connections = 100\n")
    site.b.run("systemctl stop pgdiode-site")
    applied = site.a.attempt(APPLY)
    promise(applied.returncode != 0 and "night_crew" in applied.stdout, applied.stdout)
