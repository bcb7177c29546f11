"""A running mirror's page map is damaged, alone or together with a page that it describes."""

import os

import pytest
from files_tools import PAGE, ask, builds, file_of, fill, overwrite, pgdata, settle, wait_for_right_answer

ROOTS = 2 * 4096
HARMS = {
    # Zeros are the tag of a page of zeros, so only the block's checksum tells.
    "zeroed": lambda path: overwrite(path, ROOTS, bytes(path.stat().st_size - ROOTS)),
    "cut_short": lambda path: os.truncate(path, ROOTS),
}


def restarted(start_lab):
    """Returns a historian whose standby has yet to read the tables, and the right answer."""
    h = start_lab(fill, receivers=1).historian
    (mirror,) = h.mirrors
    right = ask(h.primary)
    settle(h)
    mirror.stop()
    mirror.start()
    mirror.wait_for_state("live")
    return h, right


@pytest.mark.parametrize("harm", HARMS)
def test_a_damaged_page_map_lets_no_wrong_page_through(start_lab, harm):
    h, right = restarted(start_lab)
    (mirror,) = h.mirrors
    table, built = file_of(h, mirror, "samples"), builds(mirror)

    # The mirror could find the page by the tags in its cache, before any reader has needed the file's.
    with mirror.frozen(children=False):
        HARMS[harm](pgdata(mirror) / "pgdiode.pagemap")
        overwrite(table, 7 * PAGE, bytes(PAGE))
        assert ask(mirror) is None
    wait_for_right_answer(mirror, right)
    assert "whose block of the page map is damaged" in mirror.log()
    assert builds(mirror) == built + 1


@pytest.mark.parametrize("harm", HARMS)
def test_a_damaged_page_map_is_named_and_rebuilt(start_lab, harm):
    h, right = restarted(start_lab)
    (mirror,) = h.mirrors
    built = builds(mirror)

    HARMS[harm](pgdata(mirror) / "pgdiode.pagemap")
    wait_for_right_answer(mirror, right)
    assert "pgdiode.pagemap fails its checksum" in mirror.log()
    assert builds(mirror) == built + 1
