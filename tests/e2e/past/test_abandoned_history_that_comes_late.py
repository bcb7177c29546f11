"""The plant is restored behind a cut. Its abandoned moments are refused until their WAL comes."""

import json

from kits.vaults import create, verify, wait_until_stored
from restore_tools import now, past_answer
from small_labs import bring_up
from story import commit, wait_for_cause, wait_until_sent

from lab import plant, wait_for
from lab.disk import Snapshot

COUNT = "SELECT count(*) FROM public.notes"


def stop(h):
    h.primary.stop()
    h.sender.stop()


def start(h):
    plant.start(h.primary)
    h.sender.start()
    # A restore by time needs the settings, which the sender reads together with the slot's limit.
    h.sender.wait_until(lambda status: status["plant"]["slot_limit_bytes"], "look at the plant")


def back_up(h):
    stop(h)
    backup = Snapshot(h.primary, h.sender)
    start(h)
    return backup


def abandon(lab, since, backup, name):
    """Returns a moment that the restore of `backup` undoes, with its rows and an export of its WAL."""
    h = lab.historian
    commit(h)
    rows, moment = commit(h), now(h)
    commit(h)
    end = h.primary.lsn()
    wait_until_sent(h)
    file = h.sender.site.home / name
    h.sender.run("export", "--from", since, "--to", end, "--out", file)
    carried = file.rename(lab.site.home / name)
    stop(h)
    backup.restore()
    return moment, rows, carried


def wait_until_restored(h, moment, rows):
    def is_restored():
        answer = past_answer(h, moment, COUNT)
        assert answer in (rows, "refused")
        return answer == rows

    wait_for(is_restored, "the abandoned moment", plant.PATIENCE)


def test_a_history_that_the_plant_left_beyond_the_vaults_end(new_lab):
    lab, h = create(new_lab)
    bring_up(lab)
    wait_until_stored(h)
    since = h.primary.lsn()
    h.proxy.cut()
    commit(h)
    moment, rows, carried = abandon(lab, since, back_up(h), "abandoned.export")
    h.proxy.mend()
    start(h)
    present_rows, present = commit(h), now(h)
    wait_until_stored(h)
    assert past_answer(h, moment, COUNT) == "refused"

    h.receivers[0].run("import", carried, check=False)
    wait_until_restored(h, moment, rows)
    assert past_answer(h, present, COUNT) == present_rows
    mirror = h.mirrors[0]
    listing = json.loads(mirror.run("past", "--json").stdout)
    assert [len(listing["periods"]), len(listing["branches"])] == [1, 1]
    assert verify(lab, mirror.home / "data/vault") == []


def test_a_cut_that_hides_two_forks(new_lab):
    lab, h = create(new_lab)
    bring_up(lab)
    wait_until_stored(h)
    since = h.primary.lsn()
    backup = back_up(h)
    wait_until_stored(h)
    h.proxy.cut()
    abandoned = [abandon(lab, since, backup, "first.export")]
    start(h)
    commit(h)
    abandoned.append(abandon(lab, since, back_up(h), "second.export"))
    h.proxy.mend()
    start(h)
    commit(h, 500)
    wait_for_cause(h.mirrors[0], "halted", "fork", plant.PATIENCE)
    h.sender.run("resend", "--copy")
    h.mirrors[0].run("reseed")
    h.mirrors[0].wait_for_state("live", timeout=plant.PATIENCE)
    wait_until_stored(h)
    for moment, rows, carried in reversed(abandoned):
        assert past_answer(h, moment, COUNT) == "refused"
        h.receivers[0].run("import", carried, check=False)
        wait_until_restored(h, moment, rows)
