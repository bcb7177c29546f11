"""An installation of an earlier release is upgraded under load, one side at a time.

It needs that release's program, so it is not part of the suite:

    PGDIODE_OLD=/path/to/pgdiode pytest tests/e2e/postgres/upgrade_check.py
"""

import os
import shutil

import pytest
from plant_tools import PATIENCE, Reader, Writer, assert_mirrored, copy_run, rebuild, wait_for_answer
from test_pg_admission import add_readers, begin_audit, has_ended, wait_for_end, wait_for_warning

from lab import Node, compare
from lab.primary import Primary
from lab.site import Site
from lab.waiting import wait_for


@pytest.fixture
def upgrade(monkeypatch):
    """The old program makes the keys, and runs each node until `upgrade(nodes, how_they_end)`."""
    upgraded = set()
    program, command, create = Site.program, Node.command, Primary.create

    def create_as_old_guide(primary):
        create(primary)
        primary.sql("GRANT EXECUTE ON FUNCTION pg_read_file(text) TO pgdiode")

    def old_program(site, name):
        path = program(site, name)
        old = path.with_name("pgdiode-old")
        if not old.exists():
            shutil.copy(os.environ["PGDIODE_OLD"], old)
        return old if name == "pgdiode" else path

    def old_or_new(node):
        old, *arguments = command(node)
        return [program(node.site, "pgdiode") if node.name in upgraded else old, *arguments]

    def restart_as_new(nodes, end):
        for node in nodes:
            getattr(node, end)()
            upgraded.add(node.name)
        for node in nodes:
            node.start()

    monkeypatch.setattr(Primary, "create", create_as_old_guide)
    monkeypatch.setattr(Site, "program", old_program)
    monkeypatch.setattr(Node, "command", old_or_new)
    return restart_as_new


@pytest.mark.parametrize("end, checksums", [("stop", False), ("kill", True)])
@pytest.mark.parametrize("first", ["sender", "corporate"])
def test_an_upgrade_loses_nothing_and_rebuilds_nothing(upgrade, start_lab, first, end, checksums):
    h = start_lab(receivers=2, mirrors=2, checksums=checksums).historian
    first_copy = copy_run(h)
    sides = [[h.sender], [*h.receivers, *h.mirrors]]
    for side in sides if first == "sender" else reversed(sides):
        with Writer(h) as writer, Reader(h.mirrors[0]):
            writer.goes_on(100)
            upgrade(side, end)
            writer.goes_on(100)
            h.sync(PATIENCE)
            # Its runs must be joined while the sides differ, too.
            h.sender.kill()
            h.sender.start()
            writer.goes_on(100)
        # Mirrors may be stale until both sides are upgraded, but they lack nothing.
        assert compare.differences(h, PATIENCE) == []

    assert_mirrored(h)
    assert copy_run(h) == first_copy
    assert "last_break" not in h.sender.status()
    for mirror in h.mirrors:
        assert "halted" not in mirror.log()
        assert mirror.log().count("built a database") == 1


def test_a_copy_that_the_old_release_stored_builds_a_mirror(upgrade, start_lab):
    h = start_lab().historian
    stored = copy_run(h)
    upgrade([h.sender, *h.receivers, *h.mirrors], "stop")
    rebuild(h.mirrors[0])
    assert_mirrored(h)
    assert h.mirrors[0].log().count(f"built a database from base copy {stored}") == 2


def test_a_sender_that_reports_no_rights_is_named_and_memberships_still_count(upgrade, start_lab):
    h = start_lab(lambda h: add_readers(h, "auditor", "alice"), mirrors=0, audit_mirrors=1).historian
    mirror = h.mirrors[0]
    upgrade([*h.receivers, mirror], "stop")
    wait_for_answer(mirror, "SELECT 1", 1)
    with begin_audit(mirror, "auditor") as audit:
        alice = begin_audit(mirror, "alice")
        h.primary.sql("TRUNCATE ticks")
        h.primary.sql("REVOKE pgdiode_readers FROM alice")
        wait_for_end(alice)
        wait_for_warning(mirror, "the sender has not reported the readers' rights")
        assert not has_ended(audit)
        h.primary.sql("REVOKE SELECT ON ticks FROM pgdiode_readers")
        upgrade([h.sender], "stop")
        wait_for_end(audit)


def test_a_mirror_that_cannot_unpack_waits_unharmed_for_its_upgrade(upgrade, start_lab):
    h = start_lab(receivers=1, mirrors=1, link_mbit=100).historian
    mirror = h.mirrors[0]
    first_copy = copy_run(h)
    upgrade([h.sender], "stop")
    h.primary.sql("CREATE TABLE late (tag int, ts bigint); CREATE INDEX ON late (tag, ts)")
    h.primary.sql("INSERT INTO late SELECT random() * 999, g FROM generate_series(1, 20000) g")
    wait_for(lambda: "method 2 is unknown" in mirror.log(), "the mirror to name the packing", PATIENCE)
    assert not mirror.has_replayed(h.primary.lsn())

    upgrade([*h.receivers, mirror], "stop")
    wait_for_answer(mirror, "SELECT count(*) FROM late", 20000)
    assert copy_run(h) == first_copy
    assert mirror.log().count("built a database") == 1
