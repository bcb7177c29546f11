"""The plant goes on writing while an operator carries the export of a gap."""

from story import wait_for_row
from test_carried_wal import said
from test_import_beside_a_busy_plant import carried_beside_the_plant
from verdict import open_bug, promise


@open_bug("a full receiver must evict as much as the plant writes")
def test_a_gap_does_not_grow_while_its_export_is_carried(new_lab):
    h, done, row = carried_beside_the_plant(new_lab)
    promise(done.returncode == 0, said(done))
    wait_for_row(h.mirrors[0], row)
