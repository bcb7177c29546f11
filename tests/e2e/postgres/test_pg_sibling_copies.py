"""A sibling's copy outlives a restart of either mirror."""

import re

from plant_tools import assert_mirrored
from relay import Relay

from lab import compare


def make_table(historian):
    historian.primary.sql(
        "CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 50000)"
    )
    compare.install_amcheck(historian)


def test_a_siblings_copy_goes_on_after_either_side_is_killed(start_lab):
    h = start_lab(make_table, mirrors=2).historian
    sibling, heir = h.mirrors
    (receiver,) = h.receivers
    position = heir.data_dir / "building-from-sibling/pass-position"

    def advance():
        before = position.read_bytes() if position.exists() else b""
        heir.wait_until(lambda _: position.exists() and position.read_bytes() != before, "save more pieces")

    def change_the_plant(statement):
        receiver.start()
        h.primary.sql(statement)
        # The catalogs of template1 are the first files of a copy.
        with h.primary.connect(dbname="template1") as connection:
            connection.execute("CREATE TABLE passing (n int); DROP TABLE passing")
        h.primary.sql("CHECKPOINT")
        sibling.wait_for_lsn(h.primary.lsn(), 60)
        receiver.stop()

    heir.stop()
    heir.wipe()
    receiver.stop()  # It has the plant's copy.
    with Relay(*heir.config()["channel.siblings"], rate=2e6) as relay:
        heir.configure({"channel.siblings": [relay.address]})
        heir.start()
        advance()
        with heir.frozen():
            sibling.kill()
            receiver.start()
            sibling.start()
            sibling.wait_for_state("live")
            receiver.stop()
        heir.wait_until(lambda _: "going on with sibling" in heir.log(), "begin a second pass")
        advance()
        heir.kill()
        change_the_plant("DELETE FROM t WHERE n % 7 = 0")
        relay.hurry()
        heir.start()
        heir.wait_until(lambda _: (heir.data_dir / "db-1/inherited").exists(), "have the sibling's database")
        receiver.start()
        assert_mirrored(h)
    kept = [int(mb) for mb in re.findall(r"going on with sibling \S+: (\d+) MB", heir.log())]
    assert len(kept) >= 2 and kept[-1] > 0
    checked, files = re.search(
        r"checked (\d+) of the standby's (\d+)", heir.log().split("going on")[-1]
    ).groups()
    assert int(checked) < int(files), "its first start has read every file again"
    assert compare.corruption(heir) == []
    assert not position.parent.exists()
