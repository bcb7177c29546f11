"""A time is read by the plant's clock, and is refused if it has two meanings."""

import re
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from restore_tools import KEEPS_PAST, past_answer, wait_until_kept
from small_labs import FOR_READERS, bring_up
from steps import serving
from story import commit
from verdict import promise

from lab import plant, wait_for
from lab.clock import WrongClock
from lab.plant import PATIENCE

COUNT = "SELECT count(*) FROM public.notes"
NO_AUTOVACUUM = {"autovacuum": "off"}  # Its commits have the true time, even under a WrongClock.


def test_a_moment_just_after_a_small_step_of_the_clock_lacks_no_commit(new_lab, after_labs):
    lab = new_lab(FOR_READERS, config=KEEPS_PAST, primary_settings=NO_AUTOVACUUM)
    h = lab.historian
    clock = WrongClock(h.primary)
    after_labs.callback(clock.remove_leftovers)
    h.primary.restart()
    commit(h)
    bring_up(lab)
    wait_until_kept(h)
    with h.primary.connect() as session:
        session.execute("INSERT INTO notes DEFAULT VALUES")
        clock.set(-0.9)
        session.execute("INSERT INTO notes DEFAULT VALUES")
        (moment,) = session.execute("SELECT clock_timestamp()").fetchone()
    time.sleep(1.5)  # The clock makes up for the step.
    commit(h)
    wait_until_kept(h)
    got = past_answer(h, moment, COUNT)
    promise(got in (3, "refused"), f"{got} of 3 commits")


def test_commits_out_of_order_are_not_taken_for_a_step_of_the_clock(new_lab):
    lab = new_lab(FOR_READERS, config=KEEPS_PAST, primary_settings={"wal_keep_size": "1GB"})
    h = lab.historian
    commit(h)
    bring_up(lab)
    wait_until_kept(h)

    def write(_):
        with h.primary.connect(options="-c synchronous_commit=off") as session:
            session.execute(
                "DO $$BEGIN FOR i IN 1..3000 LOOP INSERT INTO notes DEFAULT VALUES; COMMIT; END LOOP; END$$"
            )

    def overtaken_commits():
        start = h.primary.value("SELECT pg_current_wal_flush_lsn()")
        with ThreadPoolExecutor(6) as pool:
            list(pool.map(write, range(6)))
        commit(h)
        end = h.primary.value("SELECT pg_current_wal_flush_lsn()")
        dump = [h.primary.bin_dir / "pg_waldump", "-p", h.primary.home / "data", "-r", "Transaction"]
        text = lab.site.run(["env", "TZ=UTC", *dump, "-s", start, "-e", end], check=False).stdout
        times = re.findall(r"COMMIT (\S+ \S+ UTC)", text)
        return [second for first, second in zip(times, times[1:]) if second < first]

    moments = wait_for(overtaken_commits, "a commit to overtake another", PATIENCE)
    wait_until_kept(h)
    for moment in moments[:3]:
        assert past_answer(h, moment, COUNT) != "refused"


@pytest.mark.long
def test_ago_counts_by_the_plants_clock(new_lab, after_labs):
    lab = new_lab(FOR_READERS, config=KEEPS_PAST, primary_settings=NO_AUTOVACUUM)
    h, behind = lab.historian, 40
    h.primary.stop()
    clock = WrongClock(h.primary, h.sender)
    after_labs.callback(clock.remove_leftovers)
    clock.set(-behind)
    time.sleep(behind)  # So the plant's clock never goes back.
    plant.start(h.primary)
    commit(h)
    lab.start()

    def accepted():
        h.receivers[0].run("accept-clock", check=False)
        return serving(h.mirrors[0])

    wait_for(accepted, "the mirror to be live", PATIENCE, 1)
    wait_until_kept(h)
    time.sleep(behind / 2)  # The moment to restore is the beginning of this pause.
    deleted = time.monotonic()
    h.primary.sql("DELETE FROM notes")
    time.sleep(behind)
    wait_until_kept(h)
    got = past_answer(h, f"{int(time.monotonic() - deleted + behind / 2)} seconds ago", COUNT)
    promise(got == 1, f"{got} rows, {behind / 2} s before the only one was deleted")


def test_a_time_with_an_ambiguous_abbreviation_is_refused(new_lab):
    lab = new_lab(FOR_READERS, config=KEEPS_PAST, primary_settings={"timezone": "Asia/Manila"})
    h = lab.historian
    bring_up(lab)
    wait_until_kept(h)
    commit(h)
    at = h.primary.value("SELECT to_char(now() - interval '16 hours', 'YYYY-MM-DD HH24:MI:SS.US TZ')")
    assert at.endswith("PST")
    wait_until_kept(h)
    got = past_answer(h, at, COUNT)
    promise(got == "refused", f"at {at}, {got} row that was committed 16 hours later")
