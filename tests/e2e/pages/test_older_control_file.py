"""pg_control may name no older restartpoint than was seen before."""

from files_tools import builds, overwrite, pgdata, settle
from kits.damage import SCRUB_OFTEN
from small_labs import FOR_COPIES, bring_up
from steps import serving, within
from story import commit
from verdict import promise

from lab import wait_for


def test_an_older_control_file_under_a_running_standby_is_noticed(new_lab):
    lab = new_lab(FOR_COPIES, config=SCRUB_OFTEN)
    h = lab.historian
    (mirror,) = h.mirrors
    bring_up(lab)
    settle(h)
    control = pgdata(mirror) / "global/pg_control"
    old = control.read_bytes()
    commit(h)
    settle(h)

    def scrubbed_at():
        return (mirror.status().get("files") or {}).get("scrubbed_at")

    def scrub():
        last = scrubbed_at()
        return within(60, lambda: scrubbed_at() not in (None, last))

    assert scrub() and scrub() and control.read_bytes() != old
    overwrite(control, 0, old)
    scrubbed = scrub() and scrub()  # The second began after the harm.
    noticed = "pg_control" in mirror.log()
    assert scrubbed or noticed
    promise(noticed or control.read_bytes() != old, "two scrubs passed it")
    wait_for(lambda: control.read_bytes() != old and serving(mirror), "the mirror to mend it", 120)
    assert builds(mirror) == 1
