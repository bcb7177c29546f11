"""A mirror does not go back in time, whichever of its directories it is started on."""

import pytest
from small_labs import FOR_COMMANDS, bring_up
from steps import brief, within
from story import commit, newest_row, wait_for_row
from verdict import promise


@pytest.mark.parametrize("moved", [False, True])
def test_a_mirror_that_returns_to_its_old_disk_stays_closed(new_lab, moved):
    """Its `data_dir` is a link. It is moved to a new disk, and back again while its receiver is down."""
    lab = new_lab(FOR_COMMANDS)
    h = lab.historian
    (mirror,), (receiver,) = h.mirrors, h.receivers
    link, old, new = (mirror.home / name for name in ("data", "old disk", "new disk"))

    def use(disk):
        link.unlink(missing_ok=True)
        link.symlink_to(disk)

    old.mkdir(mode=0o700)
    use(old)
    bring_up(lab)
    wait_for_row(mirror, commit(h))
    mirror.stop()
    lab.site.run(["cp", "-a", old, new])
    if moved:
        use(new)
    mirror.start()
    shown = commit(h)
    wait_for_row(mirror, shown)

    mirror.stop()
    receiver.stop()
    use(old)
    if not moved:  # The old files come back to the same path.
        lab.site.run(["rm", "-r", old])
        new.rename(old)
    mirror.start()
    row = within(12, lambda: newest_row(mirror))
    promise(row in (None, shown), f"it has shown row {shown}, and now shows {row}: {brief(mirror)}")
