"""The operator can enter a server of the past, whatever the plant did at its logins."""

import pytest
from restore_tools import KEEPS_PAST, restore, wait_until_kept
from verdict import promise


@pytest.mark.parametrize("setting", ["session_preload_libraries", "local_preload_libraries"])
def test_a_database_that_preloaded_a_library_which_this_machine_lacks(start_lab, setting):
    h = start_lab(lambda h: h.primary.sql("CREATE DATABASE old"), config=KEEPS_PAST, receivers=1).historian
    wait_until_kept(h)
    h.primary.sql(f"ALTER DATABASE old SET {setting} = plantonly")
    moment = h.primary.value("SELECT clock_timestamp()")
    h.primary.sql("ALTER DATABASE old RESET ALL")
    wait_until_kept(h)
    with restore(h, moment) as past, past.operator.connect(dbname="old") as session:
        assert session.execute("SELECT current_database()").fetchone() == ("old",)


def test_a_directory_admits_a_superuser_who_could_log_in_then(start_lab):
    h = start_lab(config=KEEPS_PAST, receivers=1).historian
    wait_until_kept(h)
    h.sender.stop()
    with h.primary.connect() as session:
        session.execute("CREATE ROLE dba SUPERUSER LOGIN; ALTER ROLE postgres NOLOGIN")
        (moment,) = session.execute("SELECT clock_timestamp()").fetchone()
        session.execute("ALTER ROLE postgres LOGIN")
    h.sender.start()
    wait_until_kept(h)
    out = h.primary.site.home / "out"
    h.mirrors[0].run("restore", f"--at={moment}", f"--out={out}")
    promise("dba" in (out / "pg_ident.conf").read_text(), "it admits only postgres, who may not log in")
