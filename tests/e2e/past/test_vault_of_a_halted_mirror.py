"""A vault gets the moments whose WAL the receivers evict while its mirror waits for an operator."""

import os
import shutil
from datetime import datetime

from kits.damage import lose_wal, outrun_the_sender
from kits.vaults import fork, periods, store_wal_after_a_backup, verify, wait_until_stored
from restore_tools import KEEPS_PAST, now, past_answer
from small_labs import FOR_READERS, bring_up
from steps import lsn_number, noise, serving
from story import LOSSLESS, commit, send_a_copy, wait_for_cause, wait_for_copy, write

from lab import plant, wait_for
from lab.disk import Snapshot, used_bytes
from lab.plant import PATIENCE

COUNT = "SELECT count(*) FROM public.notes"
SMALL_RECEIVER = {"spool.quota_mb": 32, "spool.borrow_percent": 0}


def start(new_lab, sender):
    config = {**KEEPS_PAST, "receiver": SMALL_RECEIVER, "sender": sender}
    lab = new_lab(FOR_READERS, config=config, diode_args=LOSSLESS)
    commit(lab.historian)
    bring_up(lab)
    return lab.historian, lab.historian.mirrors[0]


def note(h, moments):
    rows = commit(h)
    moments[now(h)] = rows
    commit(h)


def outlast_the_receiver(h):
    """Writes until the receiver has evicted all that is written so far, as fast as the mirror stores it."""
    written, waiting = lsn_number(h.primary.lsn()), h.mirrors[0].data_dir / "waiting-wal"
    wait_for(waiting.exists, "the mirror to store WAL", PATIENCE)
    while lsn_number(h.receivers[0].status()["spool"]["wal"][0][0]) <= written:
        stored = used_bytes(waiting)
        noise(h, 4)
        wait_for(lambda: used_bytes(waiting) > stored + 3e6, "the mirror to store that", PATIENCE)


def fork_with_a_slow_copy(h):
    _, backup = store_wal_after_a_backup(h)
    h.sender.stop()
    h.sender.configure({"copy.max_mb_per_s": 1})
    h.sender.start()
    fork(h, backup)


def restart_with_fast_copies(h, settings=None):
    h.sender.stop()
    h.sender.configure({"copy.max_mb_per_s": 200, **(settings or {})})
    h.sender.start()


def export_a_copy(h):
    disk = h.sender.home / "disk"
    disk.mkdir()
    h.sender.site.hand_over(disk)
    h.sender.run("export", "--copy", "--out", disk)
    return disk


def has_shipped(status, lsn):
    return lsn_number((status.get("plant") or {}).get("shipped_lsn") or "0/0") >= lsn


def wait_until_sent(h):
    written = lsn_number(h.primary.lsn())
    h.sender.wait_until(
        lambda status: has_shipped(status, written) and status["link"]["backlog_bytes"] == 0,
        "send that WAL",
        PATIENCE,
    )


def wait_until_heard(h, since):
    """Until the receiver has all WAL from `since` on, and a beacon that tells of it."""
    written = lsn_number(h.primary.lsn())
    commit(h)

    def heard(status):
        start, end = map(lsn_number, status["spool"]["wal"][-1])
        return start <= since and end > written and has_shipped(status, written)

    h.receivers[0].wait_until(heard, "hear of that WAL", PATIENCE)


def is_listed(mirror, moment):
    return any(
        datetime.fromisoformat(span["from"]) <= moment <= datetime.fromisoformat(span["to"])
        for period in periods(mirror)
        for span in period["spans"]
    )


def assert_kept(h, moments):
    mirror = h.mirrors[0]
    wait_for(lambda: serving(mirror), "the mirror to be live", PATIENCE)
    wait_until_stored(h)
    wait_for(lambda: not (mirror.data_dir / "waiting-wal").exists(), "the vault to catch up", PATIENCE)
    assert {moment: past_answer(h, moment, COUNT) for moment in moments} == moments


def test_at_a_gap_whose_patch_the_receiver_evicts_too(new_lab):
    h, mirror = start(new_lab, {"copy.patch_from_mb": 0})
    moments = {}
    wait_until_stored(h)
    lose_wal(h)
    wait_for_cause(mirror, "halted", "gap", PATIENCE)
    wait_for(lambda: list(mirror.data_dir.glob("vault/inbox.part/*/data/*.data")), "the patch", PATIENCE)
    note(h, moments)
    outlast_the_receiver(h)
    send_a_copy(h)
    note(h, moments)
    outlast_the_receiver(h)
    send_a_copy(h)
    mirror.stop()
    mirror.start()
    wait_for_cause(mirror, "halted", "gap", PATIENCE)
    mirror.run("reseed")
    assert_kept(h, moments)
    assert len(periods(mirror)[1]["spans_if_patch_fits"]) == 1


def test_after_a_fork_until_a_copy_comes_on_disks_that_the_receiver_only_passes_on(new_lab):
    """The copy over the link is slow, and what follows the sender's restart is cut off."""
    h, mirror = start(new_lab, {})
    moments = {}
    for _ in range(4):
        write(h, 8)
        h.sync()
    fork_with_a_slow_copy(h)
    note(h, moments)
    outlast_the_receiver(h)

    h.proxy.cut()
    restart_with_fast_copies(h)
    disk = export_a_copy(h)
    h.proxy.mend()
    note(h, moments)
    mirror.run("reseed")
    assert "Imported all" in h.receivers[0].run("import", disk).stdout
    assert_kept(h, moments)
    # The earlier period's snapshots serve those moments too, so the copy may still be in the inbox.
    wait_for(lambda: periods(mirror)[-1]["signed_copies"], "the vault to store the copy", PATIENCE)


def test_after_a_fork_until_a_hole_that_parts_the_senders_runs(new_lab):
    """Only the mirror has the first run since the fork, and nothing can join that to the copy's."""
    h, mirror = start(new_lab, {})
    moments = {}
    fork_with_a_slow_copy(h)
    note(h, moments)
    outlast_the_receiver(h)

    outrun_the_sender(h)
    h.sender.configure({"copy.max_mb_per_s": 200})
    h.sender.start()
    disk = export_a_copy(h)
    note(h, moments)
    mirror.run("reseed")
    assert "Imported all" in h.receivers[0].run("import", disk, check=False).stdout
    assert_kept(h, moments)


def test_after_a_fork_whose_wal_is_repaired_later_than_a_copy_comes_on_disks(new_lab):
    """The link is too thin to repair the first cut before the second."""
    lab = new_lab(FOR_READERS, config=KEEPS_PAST, diode_args=LOSSLESS)
    h, mirror, receiver, moments = lab.historian, lab.historian.mirrors[0], lab.historian.receivers[0], {}
    commit(h)
    bring_up(lab)
    fork_with_a_slow_copy(h)
    note(h, moments)
    h.proxy.cut()
    noise(h, 8)
    restart_with_fast_copies(h, {"link.rate_mbit": 20})
    wait_until_sent(h)
    h.proxy.mend()
    since = lsn_number(h.primary.lsn())
    disk = export_a_copy(h)
    wait_until_heard(h, since)
    h.proxy.cut()

    assert "Imported all" in receiver.run("import", disk).stdout
    # A mirror that was judging the new run at the cut is not halted, and its vault looks for no copy.
    wait_for(
        lambda: (
            any(words in mirror.log() for words in ("waits for the repair", "period 2 of the vault begins"))
            or mirror.status().get("state") != "halted"
        ),
        "the vault to find the copy",
        PATIENCE,
    )
    mirror.run("reseed")
    restart_with_fast_copies(h, {"link.rate_mbit": 200})
    wait_until_sent(h)
    h.proxy.mend()
    # If the second cut outlasts the vault's wait, the mirror can be live before that repair has come.
    wait_for(lambda: all(is_listed(mirror, moment) for moment in moments), "that WAL", PATIENCE, 1)
    assert_kept(h, moments)


def export_wal(h, since, name):
    commit(h)
    wait_until_sent(h)
    file, end = h.sender.home / name, h.sender.status()["plant"]["shipped_lsn"]
    h.sender.run("export", "--from", f"0/{since:X}", "--to", end, "--out", file)
    return file


def test_after_a_fork_whose_wal_comes_only_once_the_next_period_has_begun(new_lab):
    """One cut hides the end of the abandoned history, and a second outlasts the new one's copy on disks."""
    config = {**KEEPS_PAST, "sender": {"copy.max_mb_per_s": 200}}
    lab = new_lab(FOR_READERS, config=config, diode_args=LOSSLESS, initdb_args=["--wal-segsize=1"])
    h, mirror, receiver, moments = lab.historian, lab.historian.mirrors[0], lab.historian.receivers[0], {}
    commit(h)
    bring_up(lab)
    wait_for_copy(h)  # A restored sender that owed one would send it, and so begin one more period.
    for node in (h.sender, h.primary):
        node.stop()
    backup = Snapshot(h.primary, h.sender)
    plant.start(h.primary)
    h.sender.start()
    stored = wait_until_stored(h)
    h.proxy.cut()
    commit(h, 2000)
    note(h, moments)
    abandoned = export_wal(h, stored, "../abandoned.export")
    h.sender.stop()
    h.primary.stop()
    backup.restore()
    plant.start(h.primary)
    h.sender.start()
    commit(h, 500)
    h.proxy.mend()
    wait_for_cause(mirror, "halted", "fork", PATIENCE)

    h.proxy.cut()
    commit(h, 2000)
    note(h, moments)
    commit(h, 2000)
    since = lsn_number(h.primary.lsn()) >> 20 << 20
    wait_until_sent(h)
    disk = export_a_copy(h)
    for carried in (export_wal(h, since, "new.export"), disk):
        receiver.run("import", carried, check=False)  # It tells of the gap.
    wait_for(
        lambda: sum(bool(period["signed_copies"]) for period in periods(mirror)) == 2, "the copy", PATIENCE
    )

    mirror.stop()  # It takes the end of its own history before it finds the fork again.
    receiver.run("import", abandoned, check=False)
    mirror.start()
    h.proxy.mend()

    def kept():
        return {moment: past_answer(h, moment, COUNT) for moment in moments} == moments

    wait_for(kept, "the vault to store that WAL", PATIENCE, 1)
    assert [period["period"] for period in periods(mirror)] == [1, 2, 3]
    assert not verify(lab, mirror.home / "data/vault")


def test_at_a_gap_that_outlasts_the_room_on_the_mirrors_own_disk(disks, new_lab):
    own, vault = disks.in_memory(1000), disks.in_memory(1500)
    config = {"mirror": {"past.keep_days": 1, "past.directory": str(vault)}, "receiver": SMALL_RECEIVER}
    lab = new_lab(FOR_READERS, config=config, diode_args=LOSSLESS, places={"h1-mirror-1": str(own)})
    h, mirror, moments = lab.historian, lab.historian.mirrors[0], {}
    lab.site.hand_over(vault)
    commit(h)
    bring_up(lab)
    wait_until_stored(h)
    lose_wal(h)
    wait_for_cause(mirror, "halted", "gap", PATIENCE)
    note(h, moments)
    outlast_the_receiver(h)
    waiting = mirror.data_dir / "waiting-wal"
    stored = used_bytes(waiting)
    wait_for(
        lambda: sum(map(used_bytes, vault.glob("held-wal.part"))) > stored - 6e6, "a copy of it", PATIENCE
    )

    # With no room to spare, the mirror gives up all the WAL that waits on its own disk.
    with open(own / "filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(own).free - (150 << 20))
    wait_for(lambda: used_bytes(waiting) < 1e6, "the waiting WAL to give way", PATIENCE)
    (own / "filler").unlink()
    send_a_copy(h)
    mirror.stop()
    mirror.start()
    wait_for_cause(mirror, "halted", "gap", PATIENCE)
    mirror.run("reseed")
    assert_kept(h, moments)
    wait_for(lambda: not (vault / "held-wal.part").exists(), "the vault to free that room", PATIENCE)
