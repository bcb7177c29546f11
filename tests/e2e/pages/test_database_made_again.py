"""A database that is dropped and made again by file copy, with the same OID, puts no page in doubt."""

import pytest
from files_tools import DAMAGE, as_superuser, builds, settle
from kits.damage import IN_DOUBT, SCRUB_OFTEN
from small_labs import FOR_COPIES, bring_up
from steps import ask, serving
from story import send_a_copy
from verdict import promise

from lab import wait_for

MAKE = "CREATE DATABASE again TEMPLATE pattern STRATEGY file_copy OID 50000"


@pytest.mark.parametrize("learned_from", ["replay", "copy"])
def test_a_sibling_that_still_has_the_old_database_is_no_witness(new_lab, learned_from):
    lab = new_lab(FOR_COPIES, receivers=2, mirrors=2, config=SCRUB_OFTEN)
    h = lab.historian
    if int(h.primary.value("SHOW server_version_num")) < 150000:
        pytest.skip("a database's OID can be chosen from PostgreSQL 15 on")
    ahead, behind = h.mirrors
    for number, mirror in enumerate(h.mirrors):
        mirror.configure({"channel.receivers": [h.receivers[number].config()["channel.listen"]]})
    h.primary.sql("CREATE DATABASE pattern")
    with h.primary.connect(dbname="pattern") as pattern:
        pattern.execute("CREATE TABLE t AS SELECT generate_series(1, 200) n")
        pattern.execute("GRANT SELECT ON t TO PUBLIC")
    h.primary.sql(MAKE)
    bring_up(lab)
    with h.primary.connect(dbname="again") as old:
        old.execute("DELETE FROM t WHERE n <= 100")
        h.primary.vacuum("t", dbname="again")
        assert old.execute("SELECT relallvisible FROM pg_class WHERE relname = 't'").fetchone()[0]
    settle(h)

    def restartpoint():
        h.primary.sql("CHECKPOINT")
        ahead.wait_for_lsn(h.primary.lsn())
        as_superuser(h, ahead, "CHECKPOINT")

    h.receivers[1].stop()
    h.primary.sql("DROP DATABASE again")
    h.primary.sql(MAKE)
    if learned_from == "copy":
        ahead.stop()
        ahead.wipe()
        send_a_copy(h)
        ahead.start()
        wait_for(lambda: serving(ahead), "the mirror to be built again")
        assert "built a database from sibling" not in ahead.log()
    restartpoint()

    def doubts():
        return [mirror.name for mirror in h.mirrors if IN_DOUBT in mirror.log() or DAMAGE in mirror.log()]

    def proved_at():
        return (ahead.status().get("files") or {}).get("proved_at")

    for _ in range(2):  # The first pass may have begun too early.
        last = proved_at()
        wait_for(lambda: doubts() or proved_at() not in (None, last), "a pass of the proof", 120)
    seen = [ask(mirror, "SELECT count(*) FROM t", dbname="again") for mirror in h.mirrors]
    promise(not doubts() and seen == [(200, None), (100, None)], f"{doubts()} doubt, and they answer {seen}")
    assert builds(behind) == 1
