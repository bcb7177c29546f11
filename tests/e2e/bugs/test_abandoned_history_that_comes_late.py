"""A vault has no period for WAL that branches off its last one."""

from kits.outages import export
from kits.vaults import create, wait_until_stored
from restore_tools import now, past_answer
from small_labs import bring_up
from steps import within
from story import commit, wait_until_sent
from verdict import open_bug, promise

from lab import plant, wait_for
from lab.disk import Snapshot

COUNT = "SELECT count(*) FROM public.notes"


@open_bug("the new history continues the period, and only an ended period can have a branch")
def test_a_vault_stores_the_history_that_a_plant_left_beyond_the_vaults_end(new_lab):
    lab, h = create(new_lab)
    bring_up(lab)
    wait_until_stored(h)
    since = h.primary.lsn()
    h.proxy.cut()
    commit(h)
    h.primary.stop()
    h.sender.stop()
    backup = Snapshot(h.primary, h.sender)
    plant.start(h.primary)
    h.sender.start()
    rows, moment = commit(h), now(h)
    commit(h)
    wait_until_sent(h)
    abandoned = export(h, ["--from", since, "--to", h.primary.lsn()])
    carried = abandoned.rename(lab.site.home / "abandoned.export")

    h.primary.stop()
    h.sender.stop()
    backup.restore()
    h.proxy.mend()
    plant.start(h.primary)
    h.sender.start()
    wait_until_stored(h)
    assert past_answer(h, moment, COUNT) == "refused"
    h.receivers[0].run("import", carried, check=False)
    wait_for(lambda: past_answer(h, moment, COUNT) in (rows, "refused"), "no wrong rows", plant.PATIENCE)
    promise(within(5, lambda: past_answer(h, moment, COUNT) == rows), "the abandoned moment")
