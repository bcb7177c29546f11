"""The scrub finds damage that passes the checksum of a page about which no other machine is asked."""

import mmap
import struct

import pytest
from files_tools import DAMAGE, PAGE, builds, file_of, pgdata, settle
from forged_pages import forge_first_page
from kits.damage import BY_INDEX, SCRUB_OFTEN
from small_labs import FOR_READERS, bring_up
from steps import ask, brief, restart_cleanly, serving
from story import send_a_copy, wait_for_copy
from verdict import promise

from lab import wait_for
from lab.plant import PATIENCE


def wait_for_seals(h, mirror):
    settle(h)
    ends = set()
    mirror.wait_until(lambda s: ends.add(s["files"]["scrubbed_at"]) or len(ends) > 2, "make a whole scrub")


def forge_sequence(path):
    forge_first_page(path, path.read_bytes()[:PAGE].replace(struct.pack("=q", 70001), struct.pack("=q", 17)))


def forge_spot(path):
    forge_first_page(path, path.read_bytes()[:PAGE].replace(struct.pack("=d", 7), struct.pack("=d", 17)))


SCHEMA = """CREATE SEQUENCE batch START 70001; GRANT SELECT ON batch TO PUBLIC;
CREATE TABLE t AS SELECT point(7, 7) p; CREATE INDEX spots ON t USING gist (p)"""
HARMS = {
    "batch": (forge_sequence, "SELECT last_value FROM batch", 70001),
    "spots": (forge_spot, "SELECT count(*) FROM t WHERE p <@ box '0,0,10,10'", 1),
}


@pytest.mark.parametrize("relation", HARMS)
@pytest.mark.parametrize("writer", ["copy", "orphan"])
def test_a_page_that_is_wrong_before_its_first_check_is_found(new_lab, writer, relation):
    """The standby of a killed mirror makes a last restartpoint, and so writes pages that nobody checks."""
    lab = new_lab(FOR_READERS)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    forge, question, right = HARMS[relation]
    if writer == "copy":
        h.primary.sql(SCHEMA)
    bring_up(lab)
    if writer == "orphan":
        h.primary.sql(SCHEMA)
        h.primary.sql("CHECKPOINT")
        h.sync(PATIENCE)
    mirror.kill_alone()
    wait_for(lambda: not (pgdata(mirror) / "postmaster.pid").exists(), "the standby to stop", PATIENCE)
    forge(file_of(h, mirror, relation))
    mirror.start()
    (value,) = wait_for(
        lambda: (found := ask(mirror, question, options=BY_INDEX)[0]) is not None and [found],
        "an answer",
        PATIENCE,
    )
    promise(value == right, f"{value} for {right}: {brief(mirror)}")
    assert "under the same checksum" in mirror.log()


def test_only_a_database_of_the_first_releases_is_built_again_and_it_serves_meanwhile(new_lab):
    lab = new_lab(FOR_READERS, mirrors=2)
    h, (old, sibling) = lab.historian, lab.historian.mirrors
    h.primary.sql(SCHEMA)
    bring_up(lab)
    settle(h)
    old.stop()
    forge_sequence(file_of(h, old, "batch"))
    for name in ("pgdiode.pagemap", "pgdiode.stamps", "../pgdata.kept"):  # As 0.1.0 would have left it.
        (pgdata(old) / name).unlink()
    old.start()
    wait_for(lambda: ask(old, "SELECT last_value FROM batch")[0] == 70001, "a new database", PATIENCE)
    wait_for(lambda: serving(old) and "proven sound" not in str(brief(old)), "the warning to end", PATIENCE)
    assert "the new database replaces the old one" in old.log() and DAMAGE not in old.log()
    assert (builds(old), builds(sibling)) == (2, 1)


def test_a_wrong_page_does_not_spread_through_a_siblings_copy(new_lab):
    lab = new_lab(FOR_READERS, mirrors=2, config=SCRUB_OFTEN)
    h, (fresh, harmed), (receiver,) = lab.historian, lab.historian.mirrors, lab.historian.receivers
    h.primary.sql("CREATE SEQUENCE batch START 70001; GRANT SELECT ON batch TO PUBLIC")
    bring_up(lab)
    wait_for_copy(h)
    wait_for_seals(h, harmed)
    for mirror in h.mirrors:
        mirror.configure({"postgres.scrub_hours": 24})
    restart_cleanly(harmed)
    h.proxy.cut()
    for daemon in fresh, receiver:  # So that the sibling is the only source.
        daemon.stop()
        daemon.wipe()
    receiver.start()

    path, forged = file_of(h, harmed, "batch"), lab.site.home / "forged"
    forged.write_bytes(path.read_bytes())
    forge_sequence(forged)
    with path.open("r+b") as file, mmap.mmap(file.fileno(), PAGE) as page:
        assert page[:] != forged.read_bytes()  # After this read, tmpfs leaves the times alone, as rot does.
        page[:] = forged.read_bytes()
    fresh.start()

    def is_found():
        value = ask(fresh, "SELECT last_value FROM batch")[0]
        promise(value != 17, f"17 for 70001: {brief(fresh)}")
        return any("under the same checksum" in mirror.log() for mirror in h.mirrors)

    wait_for(lambda: is_found() or builds(fresh) > 1, "the sibling's copy", PATIENCE)
    h.proxy.mend()
    wait_for(is_found, "the damage to be found", PATIENCE)
    send_a_copy(h)
    value = wait_for(lambda: ask(fresh, "SELECT last_value FROM batch")[0], "an answer", PATIENCE)
    promise(value == 70001, f"{value} for 70001: {brief(fresh)}")
