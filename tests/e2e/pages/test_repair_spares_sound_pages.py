"""A repair replaces no page that is sound, though the sibling has a newer one."""

import signal

from files_tools import ask, builds, file_of, repairs, settle, wait_for_right_answer
from kits.damage import IN_DOUBT, SCRUB_OFTEN, set_full_page_writes
from kits.unproven_pages import ROWS, lose_a_row, rot, settle_one, start_for_repairs, start_with_no_copy
from small_labs import FOR_COPIES
from steps import ask as value_or_error, brief, noise, restart_cleanly
from story import wait_for_cause
from verdict import promise

from lab import wait_for


def test_a_repair_of_one_page_does_not_bring_the_siblings_rot_in_another(new_lab):
    h = start_with_no_copy(new_lab, checksums=False)
    mirror, sibling = h.mirrors
    mirror.stop()
    lose_a_row(h, sibling)
    set_full_page_writes(h, "off")
    h.primary.sql("CHECKPOINT")
    h.primary.sql("SELECT FROM t WHERE n = 2 FOR UPDATE")  # This changes page 0 with no image.
    set_full_page_writes(h, "on")
    settle_one(h, sibling)
    assert file_of(h, sibling, "t").read_bytes()[:8] != file_of(h, mirror, "t").read_bytes()[:8]
    rot(h, mirror, "t", 50)
    mirror.start()
    wait_for_right_answer(mirror, ask(h.primary))
    first = value_or_error(mirror, ROWS)

    mirror.stop()
    mirror.configure(SCRUB_OFTEN["mirror"])
    mirror.start()
    wait_for_right_answer(mirror, ask(h.primary))
    settle(h)
    proofs = set()

    def compared():
        proofs.add(str(mirror.status().get("files", {}).get("proved_at")))
        return IN_DOUBT in mirror.log() or len(proofs) > 2

    wait_for(compared, "a whole comparison", 90)
    last = value_or_error(mirror, ROWS)
    seen = f"{first}, and {last} once compared; repairs {repairs(mirror)}; {brief(mirror)}"
    promise({first[0], last[0]} <= {1000, None}, seen)


def test_one_bad_page_is_repaired_after_the_plant_has_copied_a_database(new_lab):
    h = start_for_repairs(new_lab(FOR_COPIES, mirrors=2))
    mirror, sibling = h.mirrors
    mirror.stop()
    has_strategies = int(h.primary.value("SHOW server_version_num")) >= 150000
    h.primary.sql("CREATE DATABASE other" + " STRATEGY file_copy" * has_strategies)
    h.primary.sql("INSERT INTO samples VALUES (0, 1)")
    settle_one(h, sibling)
    restart_cleanly(sibling)  # For some seconds after such a copy, it would give no page.
    rot(h, mirror, "samples", 20)
    mirror.start()
    wait_for_right_answer(mirror, ask(h.primary))
    blamed = "is newer than global/pg_control" in mirror.log()
    promise(builds(mirror) == 1, f"{builds(mirror)} builds, repairs {repairs(mirror)}, too new: {blamed}")


def test_a_silent_third_mirror_is_not_awaited_for_each_piece_of_a_lost_file(new_lab):
    """Five seconds for each MiB would be six minutes."""
    lab = new_lab(FOR_COPIES, mirrors=3)
    rows = "SELECT repeat('x', 900), generate_series(1, 10000)"
    lab.historian.primary.sql(f"CREATE TABLE wide WITH (fillfactor = 10, autovacuum_enabled = off) AS {rows}")
    h = start_for_repairs(lab)
    mirror, _, third = h.mirrors
    mirror.stop()
    file_of(h, mirror, "wide").unlink()
    third.send_signal(signal.SIGSTOP)
    try:
        mirror.start()
        wait_for(lambda: repairs(mirror), "a repair", 180)
    finally:
        third.send_signal(signal.SIGCONT)
    wait_for_right_answer(mirror, ask(h.primary))
    assert mirror.value("SELECT count(*) FROM wide") == 10000 and builds(mirror) == 1


def test_a_sibling_with_swapped_files_spoils_no_sound_page(new_lab):
    lab = new_lab(FOR_COPIES, mirrors=3, spool_mb=48)
    for table, sign in (("one", 1), ("other", -1)):
        rows = f"SELECT {sign} * generate_series(1, 20000) n"
        lab.historian.primary.sql(f"CREATE TABLE {table} WITH (autovacuum_enabled = off) AS {rows}")
    lab.historian.primary.sql("SELECT count(*) FROM other; SELECT FROM one FOR UPDATE")
    h = start_for_repairs(lab)
    while h.receivers[0].wait_until(bool, "answer")["spool"]["can_seed"]:
        noise(h, 4)
        h.sync()
    settle(h)
    mirror, damaged, _ = h.mirrors
    mirror.stop()
    damaged.stop()
    one, other = (file_of(h, damaged, table) for table in ("one", "other"))
    ones = one.read_bytes()
    one.write_bytes(other.read_bytes())
    other.write_bytes(ones)
    # It has no source for now, as during the hours that a large database takes to build.
    damaged.configure({"channel.siblings": None})
    damaged.start()
    wait_for_cause(damaged, "halted", "damage")
    rot(h, mirror, "other", 20)
    mirror.start()
    wait_for_right_answer(mirror, ask(h.primary))
    assert mirror.value("SELECT sum(n) FROM other") == -sum(range(20001))
    promise(builds(mirror) == 1, f"{builds(mirror)} builds, repairs {repairs(mirror)}")
