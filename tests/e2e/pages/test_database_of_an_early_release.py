"""A database that a release before 0.4.0 built is not replaced by what may be a copy of itself."""

from files_tools import builds
from kits.unproven_pages import start_with_no_copy
from story import assert_mirrored, send_a_copy

from lab import wait_for
from lab.plant import PATIENCE


def test_it_waits_for_a_base_copy_if_its_sibling_grew_from_the_same_one(new_lab):
    h = start_with_no_copy(new_lab)
    mirror = h.mirrors[0]
    mirror.stop()
    (mirror.data_dir / "db-1/pgdata/pgdiode/state.conf").touch()
    mirror.start()
    mirror.wait_until(lambda status: "may be a copy of this one" in status["trouble"], "refuse it", PATIENCE)
    mirror.wait_for_state("live")
    assert builds(mirror) == 1

    copy = send_a_copy(h)
    wait_for(lambda: not (mirror.data_dir / "db-1").exists(), "a new database", PATIENCE)
    assert f"built a database from base copy {copy}" in mirror.log()
    assert_mirrored(h)
