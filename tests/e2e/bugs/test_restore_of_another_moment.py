"""A restore gives the rows or the settings of another moment than the one that was asked for."""

import time

import pytest
from restore_tools import KEEPS_PAST, now, past_answer, wait_until_kept
from small_labs import FOR_READERS, bring_up
from steps import serving
from story import commit
from verdict import open_bug, promise

from lab import plant, wait_for
from lab.clock import WrongClock
from lab.plant import PATIENCE

COUNT = "SELECT count(*) FROM public.notes"
NO_AUTOVACUUM = {"autovacuum": "off"}  # Its commits have the true time, even under a WrongClock.


@open_bug("WAL is labelled with the settings that the sender knows when it ships it")
def test_a_moment_at_which_the_sender_was_stopped_has_the_time_zone_of_then(new_lab):
    lab = new_lab(FOR_READERS, config=KEEPS_PAST, primary_settings={"timezone": "UTC"})
    h, day = lab.historian, "SELECT (timestamptz '2027-01-05 20:00+00')::date::text"
    bring_up(lab)
    wait_until_kept(h)

    def moment_between_commits():
        time.sleep(3)  # A running sender would notice a change meanwhile.
        commit(h)
        moment = now(h)
        commit(h)
        time.sleep(3)
        return moment

    h.sender.stop()
    moments = {"2027-01-05": moment_between_commits()}
    plant.reload(h.primary, timezone="Asia/Tokyo")
    wait_for(lambda: h.primary.value(day) == "2027-01-06", "the plant to reload")
    moments["2027-01-06"] = moment_between_commits()
    h.sender.start()
    wait_until_kept(h)
    got = {right: past_answer(h, moment, day) for right, moment in moments.items()}
    promise(all(got[right] in (right, "refused") for right in got), f"by the plant's answer: {got}")


@open_bug("a step of under a second is taken for commits out of order", race=True)
def test_a_moment_just_after_a_small_step_of_the_clock_has_its_commits(new_lab, after_labs):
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


@pytest.mark.long
@open_bug("it counts back from the mirror's clock, and looks the result up by the plant's")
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
    promise(got in (1, "refused"), f"{got} rows, {behind / 2} s before the only one was deleted")


@open_bug("PST is always read as -08, though it is +08 in Manila")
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
