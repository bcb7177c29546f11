"""An installation of the last release is upgraded under load, one node at a time, in the changelog's order.

It needs that release's program, so it is not part of the suite:

    PGDIODE_OLD=/path/to/pgdiode pytest tests/e2e/postgres/upgrade_check.py
"""

import os
import shutil

import pytest
from plant_tools import PATIENCE, Reader, Writer, assert_mirrored, copy_run, rebuild, wait_for_answer
from steps import serving
from story import during
from test_pg_admission import add_readers, begin_audit, has_ended, wait_for_end

from lab import Node, compare
from lab.site import Site
from lab.waiting import wait_for

# The lab's templates are made by the new program.
pytestmark = pytest.mark.cold

POLICY = "CREATE POLICY by_site ON meters TO auditor USING (site IN (SELECT id FROM sites))"
TABLES = f"""
CREATE TABLE sites (id int);
CREATE TABLE meters (site int);
ALTER TABLE meters ENABLE ROW LEVEL SECURITY;
{POLICY}"""


@pytest.fixture
def upgrade(monkeypatch):
    """The old program makes the keys, and runs each node until `upgrade(nodes, how_they_end)`."""
    upgraded = set()
    program, command = Site.program, Node.command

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

    monkeypatch.setattr(Site, "program", old_program)
    monkeypatch.setattr(Node, "command", old_or_new)
    return restart_as_new


def wait_until_well(h):
    h.wait_for_spare()
    nodes = [*h.senders, *h.receivers, *h.mirrors]

    def complains(node):
        status = node.status()
        return status.get("trouble") or status.get("warnings") or (status.get("plant") or {}).get("trouble")

    wait_for(lambda: all(map(serving, h.mirrors)), "the mirrors to be live", PATIENCE)
    wait_for(lambda: not any(map(complains, nodes)), "every alarm to end")


@pytest.mark.parametrize("end, checksums", [("stop", False), ("kill", True)])
def test_an_upgrade_loses_nothing_and_rebuilds_nothing(upgrade, start_lab, end, checksums):
    h = start_lab(receivers=2, mirrors=2, senders=2, fibres=2, checksums=checksums).historian
    senders = h.wait_for_spare()
    first_copy = copy_run(h)
    for node in [*h.receivers, *h.mirrors, *(senders if end == "kill" else reversed(senders))]:
        with Writer(h) as writer, Reader(h.mirrors[0]), Reader(h.mirrors[1]):
            writer.goes_on(100)
            upgrade([node], end)
            wait_until_well(h)
            # Runs must be joined while the nodes differ, too.
            worker, _ = h.wait_for_spare()
            worker.kill()
            worker.start()
            writer.goes_on(100)
            wait_until_well(h)
        assert compare.differences(h, PATIENCE) == []

    assert_mirrored(h)
    assert copy_run(h) == first_copy
    assert not any("last_break" in sender.status() for sender in h.senders)
    for mirror in h.mirrors:
        assert "halted" not in mirror.log() and "two_plants" not in mirror.log()
        assert mirror.log().count("built a database") == 1


def test_a_copy_that_the_old_release_stored_builds_a_mirror(upgrade, start_lab):
    h = start_lab().historian
    stored = copy_run(h)
    upgrade([h.sender, *h.receivers, *h.mirrors], "stop")
    rebuild(h.mirrors[0])
    assert_mirrored(h)
    assert h.mirrors[0].log().count(f"built a database from base copy {stored}") == 2


@pytest.mark.parametrize("revoked_under", ["the old sender", "the new sender"])
def test_only_a_real_change_of_a_policy_ends_an_audit_that_holds_replay(upgrade, start_lab, revoked_under):
    def prepare(h):
        add_readers(h, "auditor")
        h.primary.sql(TABLES)

    h = start_lab(prepare, mirrors=0, audit_mirrors=1, senders=2, fibres=2).historian
    (mirror,) = h.mirrors
    upgrade([*h.receivers, mirror], "stop")
    wait_for_answer(mirror, "SELECT 1", 1)
    with begin_audit(mirror, "auditor") as audit:
        h.primary.sql("TRUNCATE ticks")
        for number, sender in enumerate([None, *(h.senders if "new" in revoked_under else [])]):
            if sender:
                upgrade([sender], "stop")
                h.wait_for_spare()
            h.primary.sql(f"ALTER TABLE sites ADD note_{number} int; DROP POLICY by_site ON meters; {POLICY}")
            for _ in during(6):
                assert not has_ended(audit)
        assert not mirror.has_replayed(h.primary.lsn())
        h.primary.sql("ALTER POLICY by_site ON meters USING (site IN (SELECT id FROM sites WHERE id > 5))")
        wait_for_end(audit)
    assert_mirrored(h)
