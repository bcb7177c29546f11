"""A vault loses no moment that can still come, serves no page that was found wrong, and is scrubbed."""

import json
import shutil
import time

import pytest
from files_tools import PAGE, file_of, flip
from forged_pages import forge_first_page
from kits.vaults import take_snapshot, verify
from restore_tools import KEEPS_PAST, now, past_answer, wait_until_kept
from small_labs import FOR_READERS, bring_up
from steps import ask, noise, restart_cleanly, serving, within
from story import commit
from verdict import promise

from lab import wait_for
from lab.plant import PATIENCE

COUNT = "SELECT count(*) FROM public.notes"


def start(new_lab, **options):
    """Only the first mirror keeps a vault, which is outside its data directory."""
    lab = new_lab(FOR_READERS, **options)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    mirror.configure({**KEEPS_PAST["mirror"], "past.directory": str(mirror.home / "vault")})
    commit(h)
    bring_up(lab)
    mirror.wait_until(lambda status: status["past"]["signed_copy_lsn"], "store the copy", PATIENCE)
    wait_until_kept(h)
    return lab, h, mirror


def lose_disk(receiver):
    receiver.kill()
    receiver.wipe()
    receiver.start()


@pytest.mark.long
def test_a_moment_after_a_repair_lacks_the_wrong_page(new_lab):
    config, amps = {"mirror": {"postgres.scrub_hours": 0.001}}, "SELECT sum(amps) FROM public.setpoints"
    _, h, mirror = start(new_lab, mirrors=3, config=config, primary_settings={"autovacuum": "off"})
    h.primary.sql("CREATE TABLE setpoints AS SELECT id, 1 AS amps FROM generate_series(1, 1000) id")
    take_snapshot(h)
    for sibling in h.mirrors[1:]:
        sibling.stop()  # So the comparison comes after the next snapshot, as a daily one would.
    h.primary.sql("INSERT INTO setpoints VALUES (0, 0)")
    mirror.wait_for_lsn(h.primary.lsn(), PATIENCE)
    file = file_of(h, mirror, "setpoints")
    page = bytearray(file.read_bytes()[:PAGE])
    page[-4] ^= 64  # The first row's amps.
    forge_first_page(file, bytes(page))
    h.primary.sql("CHECKPOINT")
    mirror.wait_for_lsn(h.primary.lsn(), PATIENCE)
    mirror.run("past", "--snapshot")
    for sibling in h.mirrors[1:]:
        sibling.start()

    def found():
        h.primary.sql("CHECKPOINT")
        return "other bytes in page 0" in mirror.log()

    wait_for(found, "the siblings to outvote the page", PATIENCE, 1)
    wait_for(lambda: ask(mirror, amps)[0] == 1000 and not mirror.status()["warnings"], "a repair", PATIENCE)
    got = past_answer(h, wait_until_kept(h), amps)
    promise(got == 1000, f"a sum of {got} for 1000")


@pytest.mark.long
def test_a_vault_stores_wal_that_a_receiver_gets_again(new_lab):
    lab, h, mirror = start(new_lab, mirrors=2, link_mbit=200)
    first = mirror.status()["past"]["stored_lsn"]
    mirror.reboot()
    mirror.wipe()
    noise(h, 25)
    rows, moment = commit(h), now(h)
    commit(h)
    noise(h, 25)
    h.primary.sql("CHECKPOINT")
    last = h.primary.lsn()
    h.mirrors[1].wait_for_lsn(last, PATIENCE)
    time.sleep(25)  # The sender repairs older WAL less often.
    lose_disk(h.receivers[0])
    mirror.start()
    export = ["export", "--from", first, "--to", last, "--out", lab.site.home / "all.export"]
    wait_for(lambda: h.receivers[0].run(*export, check=False).returncode == 0, "the repair", PATIENCE, 1)
    wait_for(lambda: serving(mirror), "the mirror to be live", PATIENCE)
    wait_until_kept(h)
    promise(within(20, lambda: past_answer(h, moment, COUNT) == rows, 3), mirror.run("past").stdout)


def test_a_mirror_that_often_restarts_scrubs_its_vault(new_lab):
    _, h, mirror = start(new_lab)
    mirror.stop()
    mirror.configure({"postgres.scrub_hours": 24})
    flip(max(mirror.home.glob("vault/0*/data/*.data"), key=lambda file: file.stat().st_size), 100_000)

    def start_13_hours_later():
        file = mirror.data_dir / "vault.scrub"
        notes = json.loads(file.read_text())
        notes["rested_since_ms"] -= 13 * 3_600_000
        file.write_text(json.dumps(notes))
        mirror.start()

    start_13_hours_later()
    wait_until_kept(h)
    assert mirror.status()["past"]["scrubbed_seconds_ago"] is None
    mirror.stop()
    start_13_hours_later()
    mirror.wait_until(lambda status: status["past"]["damaged_files"], "find the damage", PATIENCE)


def test_a_copy_of_the_vault_from_just_after_a_snapshot_is_sound(new_lab):
    lab, h, mirror = start(new_lab)
    restart_cleanly(mirror)  # It finishes the WAL file, as it would in five minutes.
    commit(h)
    wait_until_kept(h)
    take_snapshot(h)
    copy = lab.site.home / "copy"
    with mirror.frozen(children=False):
        shutil.copytree(mirror.home / "vault", copy, ignore=shutil.ignore_patterns("*.part"))
    lab.site.hand_over(copy)
    faults = verify(lab, copy)
    promise(not faults, faults)
