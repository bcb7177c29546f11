"""Only what the plant signed is in a rebuilt plant."""

import shutil

import pytest
from burnt_plant import Fire
from steps import brief
from story import assert_mirrored, commit, wait_for_row
from verdict import promise


@pytest.mark.parametrize("emptied", [True, False])
def test_a_tablespace_that_outlived_the_plant_is_refused_or_replaced(start_lab, emptied):
    """The data directory's disk is lost. That of a tablespace, made since the base copy, is not."""
    lab = start_lab(receivers=1)
    h = lab.historian
    primary, (mirror,), place = h.primary, h.mirrors, lab.site.home / "second-disk"
    lab.site.run(["mkdir", place])
    primary.sql(f"CREATE TABLESPACE second LOCATION '{place}'")
    primary.sql("CREATE TABLE readings (n int PRIMARY KEY) TABLESPACE second")
    primary.sql("INSERT INTO readings SELECT generate_series(1, 1000)")
    assert_mirrored(h)
    h.sender.kill()
    primary.sql("INSERT INTO readings SELECT generate_series(1001, 5000)")
    primary.vacuum("readings")
    primary.sql("CHECKPOINT")

    fire = Fire(lab)
    for directory in place.iterdir() if emptied else ():
        shutil.rmtree(directory)
    fire.export()
    done = fire.restore(check=False)
    if done.returncode != 0:
        assert not emptied and str(place) in done.stderr
        return
    fire.start_primary()
    h.sender.start()
    wait_for_row(mirror, commit(h))
    mirror.wait_for_state("live")
    count = "SELECT count(*) FROM readings"
    by_key = "SELECT count((SELECT n FROM readings WHERE n = i)) FROM generate_series(1, 5000) i"
    counts = [primary.value(count), primary.value(by_key), mirror.value(count)]
    promise(counts == [1000] * 3, f"rows of the plant, its key and the mirror: {counts}, as {brief(mirror)}")
