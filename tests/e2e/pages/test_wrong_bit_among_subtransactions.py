"""The restart that clears a wrong visibility bit does not wait for the plant's transactions."""

from files_tools import ask, fill, make_visible, settle
from kits.plant_files import file_on_the_plant, overwrite_on_the_plant
from small_labs import FOR_COPIES, bring_up
from steps import serving

from lab import wait_for
from lab.plant import PATIENCE


def test_a_wrong_bit_from_the_plant_does_not_close_a_mirror(new_lab):
    lab = new_lab(FOR_COPIES)
    h = lab.historian
    (mirror,) = h.mirrors
    fill(h)
    bring_up(lab)
    path = file_on_the_plant(h, "samples", "_vm")
    h.primary.sql("CHECKPOINT")
    old = path.read_bytes()
    h.primary.sql("DELETE FROM samples WHERE id = 1")
    right = ask(h.primary)
    overwrite_on_the_plant(h, path, old)
    h.primary.sql("UPDATE samples SET value = value WHERE id = 100000")
    make_visible(h, "samples")  # This ships the map's page.
    with h.primary.connect() as plant, plant.transaction():
        for _ in range(70):
            plant.execute("SAVEPOINT s; INSERT INTO late VALUES (1)")
        settle(h)
        wait_for(lambda: "restarting the standby" in mirror.log(), "a restart", PATIENCE)
        wait_for(lambda: serving(mirror) and ask(mirror) == right, "the mirror to open", PATIENCE)
