"""PostgreSQL lists neither its custom settings nor its stop words, and the sender cannot see the files."""

from pathlib import Path

import pytest
from kits.zone_files import fact, own_copy
from small_labs import FOR_READERS, bring_up
from steps import ask
from verdict import open_bug, promise

TARIFF = "SELECT current_setting('app.tariff', true)"


@open_bug("the sender learns the names of custom settings from the plant's files")
def test_a_mirror_has_a_setting_whose_line_was_deleted_with_no_reload(new_lab):
    lab = new_lab(FOR_READERS)
    h = lab.historian
    file = h.primary.data_dir / "postgresql.auto.conf"
    before = file.read_text()
    file.write_text(f"{before}app.tariff = 'winter'\n")
    h.primary.restart()
    file.write_text(before)
    bring_up(lab)
    assert h.primary.value(TARIFF) == "winter"
    tariff = h.mirrors[0].value(TARIFF)
    promise(tariff == "winter", f"the mirror has {tariff!r}")


@pytest.mark.cold
@open_bug("the sender takes its own machine's dictionaries for the plant's")
def test_a_mirror_has_the_stop_words_of_a_plant_in_a_closed_container(create_lab, monkeypatch):
    lab = create_lab(receivers=1)
    h = lab.historian
    directory = Path(fact(h.primary, "SHAREDIR"), "tsearch_data")
    plants, _ = (own_copy(daemon, directory, monkeypatch) for daemon in (h.primary, h.sender))
    with open(plants / "english.stop", "a") as file:
        file.write("pump\n")
    h.primary.restart()
    bring_up(lab)
    query = "SELECT to_tsvector('english', 'pump seal')::text"
    assert h.primary.value(query) == "'seal':2"
    words, _ = ask(h.mirrors[0], query)
    promise(words in ("'seal':2", None), f"the mirror has {words}")
