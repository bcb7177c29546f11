"""Mirrors of two historians share a machine and a name, and each has its own record of what it has shown."""

import pytest
from small_labs import FOR_COMMANDS, bring_up
from steps import brief, shows, within
from story import commit, wait_for_row
from verdict import promise


@pytest.mark.parametrize("used_before", [True, False])
def test_a_mirror_opens_at_a_path_that_another_historians_has_left(new_lab, used_before):
    lab = new_lab(FOR_COMMANDS, historians=2)
    north, south = lab.historians
    first, second = north.mirrors[0], south.mirrors[0]
    old = second.home / "data" if used_before else first.home / "old"
    first.configure({"name": "live-1", "data_dir": str(old)})
    second.configure({"name": "live-1", "data_dir": str(second.home / "old")})
    second.site.hand_over(second.home)  # The first may write there before the second has started.
    bring_up(lab)

    def move(historian, source, target):
        mirror = historian.mirrors[0]
        mirror.stop()
        if historian is south:  # So that north's record is the later.
            wait_for_row(first, commit(north))
        source.rename(target)
        if mirror is second:  # The other goes on meanwhile.
            wait_for_row(first, commit(north))
        mirror.configure({"data_dir": str(target)})
        mirror.start()
        return commit(historian)

    wait_for_row(first, move(north, old, first.home / "data"))
    row = move(south, second.home / "old", second.home / "data")
    opened = within(120, lambda: shows(second, row))
    promise(opened, f"after its move: {brief(second)}")
