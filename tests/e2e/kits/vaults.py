"""Mirrors with a vault: periods, snapshots and verifying."""

import json
import time

from files_tools import file_of
from restore_tools import KEEPS_PAST, restored_answers, wait_until_kept
from small_labs import FOR_READERS, bring_up
from steps import lsn_number, pgdiode
from story import LOSSLESS, commit, wait_for_cause
from verdict import promise

from lab import plant, wait_for
from lab.disk import Snapshot

AMPS = "SELECT sum(amps) FROM public.setpoints"


def start_with_a_vault(start_lab, settings=None):
    lab = start_lab(diode_args=LOSSLESS, config={"mirror": {"past.keep_days": 1, **(settings or {})}})
    return lab, lab.historian, lab.historian.mirrors[0]


def wait_until_stored(h):
    """Commits a row. Returns a position after it, once the vault can restore that."""
    commit(h)
    lsn, now = h.primary.lsn(), h.primary.value("SELECT extract(epoch FROM clock_timestamp()) * 1000")
    h.mirrors[0].wait_until(lambda status: (status["past"]["until_ms"] or 0) > now, "store it", 120)
    return lsn_number(lsn)


def periods(mirror):
    return json.loads(mirror.run("past", "--json").stdout)["periods"]


def spans(mirror):
    return [
        range(lsn_number(span["from_lsn"]), lsn_number(span["to_lsn"]) + 1)
        for period in periods(mirror)
        for span in period["spans"]
    ]


def take_snapshot(h):
    commit(h)
    h.primary.sql("CHECKPOINT")
    h.sync()
    assert "has a snapshot" in h.mirrors[0].run("past", "--snapshot").stdout


def verify(lab, vault, gaps_before=()):
    """Returns the faults. WAL must be missing before exactly the given periods."""
    done = pgdiode(lab, "verify", vault, "--json", "--keys", lab.historian.key_file("auditor"), check=False)
    report = json.loads(done.stdout)
    assert [gap.split(", before period ")[-1] for gap in report["gaps"]] == [str(n) for n in gaps_before]
    assert done.returncode == bool(report["faults"] or gaps_before)
    return report["faults"]


def store_wal_after_a_backup(h):
    h.primary.stop()
    backup = Snapshot(h.primary)
    plant.start(h.primary)
    return wait_until_stored(h), backup


def fork(h, backup):
    h.primary.stop()
    backup.restore()
    plant.start(h.primary)
    commit(h, 500)
    wait_for_cause(h.mirrors[0], "halted", "fork", 120)


def fork_and_reseed(h, backup):
    fork(h, backup)
    h.mirrors[0].run("reseed")
    h.mirrors[0].wait_for_state("live", timeout=120)


def create(new_lab):
    lab = new_lab(FOR_READERS, config=KEEPS_PAST, diode_args=LOSSLESS)
    lab.historian.primary.sql("CREATE TABLE marks AS SELECT generate_series(1, 100) n")
    return lab, lab.historian


def wait_for_warning(mirror, words, given=True):
    mirror.wait_until(
        lambda status: (words in " ".join(status["warnings"])) == given, f"warn of {words}: {given}", 120
    )


def create_with_amps(new_lab):
    settings = {"autovacuum": "off", "max_wal_size": "2GB"}
    lab = new_lab(
        FOR_READERS, config=KEEPS_PAST, diode_args=LOSSLESS, buffers_mb=16, primary_settings=settings
    )
    return lab, lab.historian, lab.historian.mirrors[0]


def promise_answer(h, right, query, database="postgres"):
    commit(h)  # A restore uses only a snapshot from before its last commit.
    got = restored_answers(h, wait_until_kept(h), query, database=database)
    promise(got == [right, right], f"{got}, where the plant has {right}")


def change_just_before_a_snapshot(new_lab):
    lab, h, mirror = create_with_amps(new_lab)
    h.primary.sql(
        "CREATE TABLE setpoints WITH (fillfactor = 40) AS SELECT 1 amps FROM generate_series(1, 1000)"
    )
    h.primary.sql("CREATE TABLE readings AS SELECT repeat('x', 900) FROM generate_series(1, 10000)")
    bring_up(lab)
    wait_until_kept(h)
    take_snapshot(h)
    file = file_of(h, mirror, "setpoints")
    before = file.read_bytes()
    commit(h)
    h.primary.sql("CHECKPOINT")
    h.primary.sql("UPDATE setpoints SET amps = 2")

    def written():
        h.primary.sql("INSERT INTO readings SELECT repeat('y', 900) FROM generate_series(1, 50000)")
        h.sync()
        after = file.read_bytes()
        return all(before[at : at + 8] != after[at : at + 8] for at in range(0, len(before), 8192))

    wait_for(written, "the mirror to write the changed pages", 120)
    wait_for(lambda: time.time() > file.stat().st_ctime + 3, "the file's time of change to count")
    assert "has a snapshot" in mirror.run("past", "--snapshot").stdout
    take_snapshot(h)
    return h
