"""A new sender backfills the WAL that the plant has kept, though no mirror may need it."""

from small_labs import FOR_PLANT, bring_up
from steps import brief, noise
from story import LOSSLESS, during
from verdict import promise


def test_a_receiver_reports_no_hole_in_wal_from_before_the_installation(new_lab):
    """The backfill takes the link over half a minute."""
    lab = new_lab(FOR_PLANT, link_mbit=100, diode_args=LOSSLESS, primary_settings={"wal_keep_size": "256MB"})
    h, (receiver,) = lab.historian, lab.historian.receivers
    noise(h, 150)
    h.primary.sql("CHECKPOINT")
    bring_up(lab, settle=False)
    receiver.wait_until(lambda status: len(status["spool"]["wal"]) > 1, "hold some of the old WAL", 120)
    for _ in during(3):
        holes = receiver.status().get("holes") or {"bytes": 0}
        promise(holes["bytes"] < 16 << 20, f"{holes}: {brief(receiver)}")
