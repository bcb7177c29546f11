"""An installation of the last release is upgraded under load, one node at a time, in the changelog's order.

It needs that release's program, so it is not part of the suite:

    PGDIODE_OLD=/path/to/pgdiode pytest tests/e2e/postgres/upgrade_check.py
"""

import filecmp
import os
import re
import shutil

import pytest
from burnt_plant import Fire
from files_tools import DAMAGE, PAGE, builds, file_of, flip, kill, make_visible, repairs, settle
from kits.admission import add_readers, begin_audit, has_ended, wait_for_end
from plant_tools import PATIENCE, Reader, Writer, assert_mirrored, copy_run, rebuild, wait_for_answer
from restore_tools import now, restore, stock_server, wait_until_kept
from site_services import move_to_a_site_file
from steps import pgdiode, serving
from story import commit, during, let_run, send_a_copy, under_load

from lab import Node, compare
from lab.hub import Hub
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


def old_program(site):
    old = site.home / "bin/pgdiode-old"
    if not old.exists():
        shutil.copy(os.environ["PGDIODE_OLD"], old)
    return old


@pytest.fixture
def upgrade(monkeypatch):
    """The old program makes the keys, and runs each node and its commands until `upgrade(nodes, end)`."""
    upgraded = set()
    program, command = Site.program, Node._pgdiode

    def for_operators(site, name):
        path = program(site, name)
        return old_program(site) if name == "pgdiode" and not upgraded else path

    def old_or_new(node, *what):
        is_new = node.name in upgraded or node.role == "hub"
        chosen = program(node.site, "pgdiode") if is_new else old_program(node.site)
        return [chosen, *command(node, *what)[1:]]

    def restart_as_new(nodes, end):
        for node in nodes:
            getattr(node, end)()
            upgraded.add(node.name)
        for node in nodes:
            node.start()

    monkeypatch.setattr(Site, "program", for_operators)
    monkeypatch.setattr(Node, "_pgdiode", old_or_new)
    return restart_as_new


def wait_until_well(h):
    if len(h.senders) > 1:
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


def fill_for_vacuums(h):
    for table in ("early", "unsettled", "mixed", "late"):
        h.primary.sql(
            f"CREATE TABLE {table} (n int PRIMARY KEY) WITH (autovacuum_enabled = off);"
            f"INSERT INTO {table} SELECT generate_series(1, 9000)"
        )


def check_all_files(h, mirror, assert_right=True):
    settle(h)
    mirror.stop()
    for path in mirror.data_dir.glob("db-*/pgdata/base/*/*"):
        path.touch()
    mirror.start()
    wait_until_well(h)
    if assert_right:
        assert_mirrored(h)


@pytest.mark.parametrize("end", ["stop", "kill"])
def test_vacuums_before_between_and_after_the_upgrades_of_two_mirrors(upgrade, start_lab, end):
    h = start_lab(fill_for_vacuums, mirrors=2, checksums=False).historian
    first, second = h.mirrors
    make_visible(h, "early")
    settle(h)
    make_visible(h, "unsettled")
    h.sync()
    upgrade([*h.receivers, first], end)
    make_visible(h, "mixed")
    h.primary.sql("DELETE FROM mixed WHERE n = 1")
    check_all_files(h, first)
    upgrade([second], end)
    make_visible(h, "late")
    check_all_files(h, second)
    assert not any(DAMAGE in mirror.log() for mirror in h.mirrors)

    for mirror in h.mirrors:
        kill(mirror)
        flip(file_of(h, mirror, "mixed"), PAGE - 8)
        mirror.start()
        assert wait_for(lambda: repairs(mirror), "a repair", PATIENCE) == [1]
        wait_until_well(h)
    assert_mirrored(h)
    assert [builds(mirror) for mirror in h.mirrors] == [1, 1]


def restore_out(h, mirror):
    restart_with(mirror, {"past.keep_days": 1})
    mirror.wait_until(lambda status: status["past"]["snapshot_lsn"], "have a snapshot", PATIENCE)
    commit(h)
    h.primary.sql("CHECKPOINT")
    h.sync()
    assert "has a snapshot" in mirror.run("past", "--snapshot").stdout
    commit(h)
    moment, out = now(h), mirror.home / "out"
    commit(h)
    restore = ["restore", f"--at={moment}", "--out", out]
    wait_for(lambda: mirror.run(*restore, check=False).returncode == 0, "that moment", PATIENCE, 1)
    return out


def build_from_the_sibling(h, mirror):
    mirror.stop()
    mirror.wipe()
    h.receivers[0].stop()  # It has the plant's copy.
    mirror.start()
    wait_for((mirror.data_dir / "db-1/inherited").exists, "the sibling's database", PATIENCE)
    h.receivers[0].start()
    wait_until_well(h)


@pytest.mark.parametrize("checksums", [False, True])
def test_an_upgraded_mirror_and_an_old_sibling_give_each_other_copies_and_pages(
    upgrade, start_lab, checksums
):
    h = start_lab(fill_for_vacuums, receivers=1, mirrors=2, checksums=checksums).historian
    new, old = h.mirrors
    make_visible(h, "early")
    settle(h)
    make_visible(h, "unsettled")
    h.sync()
    upgrade([*h.receivers, new], "stop")
    h.primary.sql(
        "CREATE TABLE sealed AS SELECT point(n, n) p FROM early; CREATE INDEX ON sealed USING gist (p)"
    )
    make_visible(h, "mixed")
    settle(h)
    for mirror in (old, new):
        kill(mirror)
        flip(file_of(h, mirror, "mixed"), PAGE - 8)
        mirror.start()
        assert wait_for(lambda: repairs(mirror), "a repair", PATIENCE) == [1]
        wait_until_well(h)
    assert [builds(mirror) for mirror in h.mirrors] == [1, 1]
    damage = [mirror.log().count(DAMAGE) for mirror in h.mirrors]
    h.primary.sql("INSERT INTO sealed SELECT point(n, -n) FROM early; ALTER TABLE sealed ADD note int")
    for mirror in (old, new):
        build_from_the_sibling(h, mirror)
        h.primary.vacuum("sealed")
        check_all_files(h, mirror, assert_right=False)
        assert mirror.value("SELECT count(*) FROM sealed WHERE p <@ box '(0,-9),(9,9)'") == 18
    h.primary.sql("DROP TABLE sealed")  # Points cannot be compared.

    # A primary that 0.5.1 makes of those pages keeps their maps, and must clear their bits.
    with stock_server(h, restore_out(h, old)) as primary:
        primary.sql("DELETE FROM mixed WHERE n % 2 = 0")
        with primary.connect() as session:
            session.execute("SET enable_seqscan = off; SET enable_bitmapscan = off")
            assert session.execute("SELECT count(n) FROM mixed").fetchone()[0] == 4500

    upgrade([old], "stop")
    wait_for(lambda: "replay vacuums in full any more" in new.log(), "the restart", PATIENCE)
    wait_until_well(h)
    make_visible(h, "late")
    for mirror in h.mirrors:
        check_all_files(h, mirror)
        assert not file_of(h, mirror, "late").read_bytes()[10] & 4 or checksums  # PD_ALL_VISIBLE
    assert [mirror.log().count(DAMAGE) for mirror in h.mirrors] == damage


def test_a_database_that_was_built_with_no_old_sibling_gives_one_no_copy(upgrade, start_lab):
    h = start_lab(receivers=1, mirrors=2).historian
    new, old = h.mirrors
    old.stop()
    upgrade([*h.receivers, new], "stop")
    rebuild(new)
    wait_for(lambda: serving(new), "the mirror to be live", PATIENCE)
    old.wipe()
    h.receivers[0].stop()
    old.start()
    wait_for(lambda: "upgrade the mirror that asks" in new.log(), "the refusal", PATIENCE)
    h.receivers[0].start()
    wait_until_well(h)
    assert_mirrored(h)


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


@pytest.fixture
def mixed_site(upgrade, start_lab):
    """The corporate side has been upgraded under load, and the sender has not."""
    lab = start_lab(receivers=2, mirrors=2)
    h = lab.historian
    with under_load(h) as load:
        for node in [*h.receivers, *h.mirrors]:
            upgrade([node], "stop")
            wait_until_well(h)
            let_run(load)
    for mirror in h.mirrors:
        assert not filecmp.cmp(*(f"/proc/{node.pid}/exe" for node in (mirror, h.sender)), shallow=False)
        assert mirror.log().count("built a database") == 1
    return lab


def test_an_old_sender_is_followed_through_restarts_kills_and_a_cut(mixed_site):
    h = mixed_site.historian
    first_copy = copy_run(h)
    ends = [(node, end) for end in ("stop", "kill") for node in (h.mirrors[0], h.receivers[0], h.sender)]
    with under_load(h) as load:
        for node, end in [*ends, (h.mirrors[1], "kill_alone"), (h.mirrors[1], "reboot")]:
            getattr(node, end)()
            node.start()
            wait_until_well(h)
            let_run(load)
        h.proxy.cut()
        h.mirrors[0].wait_for_state("stale")
        let_run(load, 3)
        h.proxy.mend()
        wait_until_well(h)
    assert copy_run(h) == first_copy
    for mirror in h.mirrors:
        assert "halted" not in mirror.log() and mirror.log().count("built a database") == 1


def test_an_old_senders_copy_reseeds_a_mirror_and_fills_an_empty_corporate_side(mixed_site):
    h = mixed_site.historian
    corporate = [*h.receivers, *h.mirrors]
    with Writer(h):
        send_a_copy(h)
        (old_database,) = h.mirrors[0].data_dir.glob("db-*")
        h.mirrors[0].run("reseed")
        wait_for(lambda: not old_database.exists(), "the reseed to end", PATIENCE)
        wait_until_well(h)
    assert_mirrored(h)

    with Writer(h):
        for node in corporate:
            node.stop()
            node.wipe()
        for node in corporate:
            node.start()
        send_a_copy(h)
        wait_until_well(h)
    assert_mirrored(h)


def test_an_old_sender_takes_a_new_key(mixed_site):
    lab, h = mixed_site, mixed_site.historian
    plants, corporate = h.key_file("sender"), h.key_file("receiver")

    def wait_for_key(nodes, key, state):
        for node in nodes:
            node.wait_until(lambda s: (key, state) in [(k["id"], k["state"]) for k in s["keys"]], state)

    with under_load(h):
        lab.site.run([old_program(lab.site), "keys", "rotate", plants])
        pgdiode(lab, "enrol", plants.with_name("h1.enrolment"), "--out", plants.parent)
        former, new = re.findall(r"plant key (\w+)", pgdiode(lab, "keys", "show", corporate).stdout)
        wait_for_key([*h.receivers, *h.mirrors], new, "accepted")
        lab.site.run([old_program(lab.site), "keys", "activate", plants])
        wait_for_key(h.senders, new, "signing")
        revoke = ["keys", "revoke", corporate, former, "--receiver", h.receivers[0].address(1)]
        wait_for(
            lambda: pgdiode(lab, *revoke, check=False).returncode == 0, "the new key to be heard", PATIENCE
        )
        wait_for_key([*h.receivers, *h.mirrors], former, "revoked")
    wait_until_well(h)


def restart_with(mirror, settings):
    mirror.stop()
    mirror.configure(settings)
    mirror.start()


def test_a_hub_and_a_site_file_serve_an_old_senders_plant(mixed_site, pg_bin, cleanup):
    lab, h = mixed_site, mixed_site.historian
    pgdiode(lab, "keys", "reissue", h.key_file("receiver"))
    for mirror in h.mirrors:
        restart_with(mirror, {"hub.roles": ["reader"]})
    totals = "SELECT tag, count(*), max(value), min(ts) FROM readings GROUP BY 1 ORDER BY 1"
    with Hub.over(lab.site, {"h1": h}, pg_bin) as hub:
        assert hub.sql(totals) == h.primary.sql(totals) != []

    with Writer(h) as writer, Reader(h.mirrors[0]), Reader(h.mirrors[1]):
        services = move_to_a_site_file(lab, cleanup)
        writer.goes_on()
    wait_until_well(h)
    for mirror, service in zip(h.mirrors, services):
        wait_for_answer(mirror, "SELECT max(id) FROM ticks", h.primary.value("SELECT max(id) FROM ticks"))
        assert compare.contents(mirror) == compare.contents(h.primary)
        assert "built a database" not in service.log()


def test_a_vault_restores_and_rebuilds_an_old_senders_plant(mixed_site):
    h = mixed_site.historian
    restart_with(h.mirrors[0], {"past.keep_days": 1})
    wait_until_kept(h)
    with Writer(h) as writer:
        writer.goes_on()
    then, moment = compare.contents(h.primary), wait_until_kept(h)
    h.primary.sql("DELETE FROM ticks WHERE id > 100")
    wait_until_kept(h)
    with restore(h, moment) as past:
        assert compare.contents(past) == then

    last = compare.contents(h.primary)
    Fire(mixed_site).rebuild()
    assert compare.contents(h.primary) == last
    h.sender.start()
    assert_mirrored(h)
