"""A reload that succeeds is in force. After one that fails, every node goes on as before."""

from small_labs import FOR_COMMANDS, bring_up
from steps import within
from story import commit, newest_row
from verdict import open_bug, promise


@open_bug("a mirror reads its file again when its turn comes")
def test_a_refused_file_does_not_end_a_mirror_that_waits_for_its_turn(new_lab):
    lab = new_lab(FOR_COMMANDS, mirrors=2)
    bring_up(lab)
    mirror, sibling = lab.historian.mirrors
    sibling.stop()
    mirror.configure({"postgres.shared_buffers_mb": 48})
    mirror.run("reload")
    mirror.configure({"postgres.shared_bufers_mb": 64})
    assert mirror.run("reload", check=False).returncode == 1
    sibling.start()
    if within(180, lambda: not mirror.running):
        mirror.start()  # As systemd would.
    row = commit(lab.historian)
    within(30, lambda: not mirror.running or newest_row(mirror) == row)
    promise(newest_row(mirror) == row, mirror.log_tail(6))
