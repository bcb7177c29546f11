"""A custom setting is still in effect on the plant, though its line has been deleted."""

from small_labs import FOR_READERS, bring_up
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
