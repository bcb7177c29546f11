"""A restore has the settings of its moment, or is refused."""

import re
import time

import pytest
from restore_tools import KEEPS_PAST, now, past_answer, restore, wait_until_kept
from small_labs import FOR_READERS, bring_up
from steps import ask
from story import commit
from verdict import promise

from lab import plant, wait_for
from lab.past import Refused


def test_a_moment_just_after_a_reload_that_the_sender_missed_has_the_new_settings(new_lab):
    lab = new_lab(FOR_READERS, config=KEEPS_PAST, primary_settings={"timezone": "UTC", "autovacuum": "off"})
    h, day = lab.historian, "SELECT (timestamptz '2027-01-05 20:00+00')::date::text"
    bring_up(lab)
    commit(h)
    wait_until_kept(h)
    h.sender.stop()
    plant.reload(h.primary, timezone="Asia/Tokyo")
    wait_for(lambda: h.primary.value(day) == "2027-01-06", "the plant to reload", plant.PATIENCE)
    moment = now(h)
    h.sender.start()
    wait_for(lambda: ask(h.mirrors[0], day)[0] == "2027-01-06", "the new settings to cross", plant.PATIENCE)
    commit(h)
    wait_until_kept(h)
    got = past_answer(h, moment, day)
    promise(got in ("2027-01-06", "refused"), f"{got}, where the plant gave 2027-01-06")


def test_a_moment_at_which_the_sender_was_stopped_has_the_time_zone_of_then(new_lab):
    lab = new_lab(FOR_READERS, config=KEEPS_PAST, primary_settings={"timezone": "UTC"})
    h, day = lab.historian, "SELECT (timestamptz '2027-01-05 20:00+00')::date::text"
    bring_up(lab)
    before = wait_until_kept(h)
    for _ in range(2):  # Only a later look of the sender's says which settings that moment had.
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
    wait_for(lambda: ask(h.mirrors[0], day)[0] == "2027-01-06", "the new settings to cross", plant.PATIENCE)
    commit(h)
    after = wait_until_kept(h)
    got = {right: past_answer(h, moment, day) for right, moment in moments.items()}
    promise(all(got[right] in (right, "refused") for right in got), f"by the plant's answer: {got}")

    with pytest.raises(Refused, match="changed .*TimeZone") as refusal:
        restore(h, moments["2027-01-06"])
    position = re.search(r"position (\S+) has the same rows", str(refusal.value))[1]
    assert past_answer(h, position, "SELECT count(*) FROM public.notes") == 3

    h.sender.stop()
    unchanged = moment_between_commits()
    h.sender.start()
    wait_until_kept(h)
    got = [past_answer(h, moment, day) for moment in (before, after, unchanged)]
    assert got == ["2027-01-05", "2027-01-06", "2027-01-06"]


def test_a_moment_just_after_a_reload_has_the_new_settings(new_lab):
    lab = new_lab(FOR_READERS, config=KEEPS_PAST, primary_settings={"timezone": "UTC"})
    h, day = lab.historian, "SELECT (timestamptz '2027-01-05 20:00+00')::date::text"
    bring_up(lab)
    before = wait_until_kept(h)
    for _ in range(2):  # Each waits for one of the sender's looks.
        wait_until_kept(h)
    plant.reload(h.primary, timezone="Asia/Tokyo")
    wait_for(lambda: h.primary.value(day) == "2027-01-06", "the plant to reload", plant.PATIENCE)
    moment = now(h)
    commit(h)
    wait_for(lambda: ask(h.mirrors[0], day)[0] == "2027-01-06", "the new settings to cross", plant.PATIENCE)
    after = wait_until_kept(h)
    got = past_answer(h, moment, day)
    promise(got in ("2027-01-06", "refused"), f"{got}, where the plant gave 2027-01-06")
    assert [past_answer(h, at, day) for at in (before, after)] == ["2027-01-05", "2027-01-06"]
