"""What the operator is told is not what is the matter."""

import json
import tomllib

from kits.links import linktest
from small_labs import FOR_PLANT, bring_up
from steps import missed, pgdiode, within
from verdict import promise

from lab.plant import drop_slot, recycle_wal


def fleet(lab):
    """The historian's line on the fleet page."""
    file = lab.site.home / "copy-of-fleet.toml"
    file.write_text((lab.directory / "fleet.toml").read_text())
    lab.site.hand_over(file)
    return json.loads(pgdiode(lab, "status", "--json", "--config", file, check=False).stdout)["historians"][0]


def test_the_settings_for_a_clean_link_keep_the_default_protection():
    code, report, complaint = linktest("--loss-percent 0 --burst-ms 0", "--rate-mbit 4 --seconds 8")
    if code != 0:
        missed(complaint)
    link = tomllib.loads(report)["link"]
    promise(link.get("loss_percent", 2) >= 2 and link.get("burst_ms", 300) >= 300, str(link))


def test_a_link_whose_bursts_are_far_over_budget_is_not_shown_as_within_it(new_lab):
    """It is dark for 1 s in every 2.5 s, and the budget allows 0.3 s."""
    lab = new_lab(FOR_PLANT)
    h = lab.historian
    bring_up(lab)
    h.proxy.stop()
    h.proxy.configure("--burst-ms=1000", "--burst-min-gap-ms=2500", "--burst-mean-gap-ms=2501")
    h.proxy.start()
    promise(within(45, lambda: (fleet(lab)["link"] or {}).get("over_budget"), 1), str(fleet(lab)["link"]))


def test_a_historian_that_is_halted_on_lost_wal_is_not_shown_with_no_holes(new_lab):
    lab = new_lab(FOR_PLANT)
    h = lab.historian
    bring_up(lab)
    h.sender.stop()
    drop_slot(h.primary)
    recycle_wal(h.primary)
    h.sender.start()
    h.mirrors[0].wait_for_state("halted", timeout=120)
    shown = fleet(lab)
    promise(shown["holes"] == {"lost": True}, f"{shown['state']}, with the holes {shown['holes']}")
