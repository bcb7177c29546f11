"""What a receiver keeps for the mirrors, and what it says of that."""

import time

import pytest
from story import (
    assert_mirrored,
    commit,
    outlast,
    position,
    wait_for_cause,
    wait_for_copy,
    wait_for_row,
    write,
)

from lab import wait_for
from lab.disk import Snapshot


def can_seed(status):
    return status["spool"]["can_seed"]


def test_a_receiver_cannot_seed_while_a_gap_follows_its_copy(start_lab):
    h = start_lab(commit, receivers=1, config={"sender": {"spool.quota_mb": 32}}).historian
    (receiver,), (mirror,) = h.receivers, h.mirrors
    wait_for_copy(h)
    receiver.wait_until(can_seed, "be able to seed")
    h.proxy.cut()
    outlast(h, 64)
    h.proxy.mend()
    wait_for_cause(mirror, "halted", "gap")
    status = receiver.wait_until(lambda status: not can_seed(status), "say that it cannot seed", timeout=20)
    assert "quota" not in status["trouble"]

    # Nor does it take the plant's silence for good news.
    h.proxy.cut()
    receiver.stop()
    receiver.start()
    assert not can_seed(receiver.wait_for_state("stale"))

    h.proxy.mend()
    h.sender.run("resend", "--copy")
    receiver.wait_until(can_seed, "be able to seed again", timeout=120)
    mirror.stop()
    mirror.wipe()
    mirror.start()
    assert_mirrored(h)


@pytest.fixture
def crowded(start_lab):
    """A historian whose base copy, of about 160 MB, is larger than its receiver's quota."""

    def start(**options):
        config = {"receiver": {"spool.quota_mb": 128, "spool.borrow_percent": 0}}
        quiet = {"autovacuum": "off"}  # After a minute it would write more WAL than the quota holds.
        h = start_lab(commit, receivers=1, config=config, primary_settings=quiet, **options).historian
        for _ in range(13):
            row = write(h, 12)
            for mirror in h.mirrors:
                wait_for_row(mirror, row)
        return h

    return start


def let_a_copy_pass(historian):
    before = wait_for_copy(historian)
    historian.sender.run("resend", "--copy")
    wait_for(lambda: wait_for_copy(historian) != before, "another copy", 120)


def test_a_copy_does_not_displace_the_wal_that_a_stopped_mirror_lacks(crowded):
    h = crowded()
    (mirror,) = h.mirrors
    mirror.stop()
    write(h, 20)
    let_a_copy_pass(h)
    mirror.start()
    assert_mirrored(h, timeout=60)
    assert mirror.log().count("built a database") == 1


def test_wal_that_was_evicted_is_taken_again_once_a_mirror_asks_for_it(crowded):
    h = crowded()
    (receiver,), (mirror,) = h.receivers, h.mirrors
    start = mirror.status()["received_lsn"]
    mirror.stop()
    snapshot = Snapshot(mirror)
    mirror.start()
    wait_for_row(mirror, write(h, 20))
    mirror.stop()
    let_a_copy_pass(h)
    oldest = receiver.wait_until(lambda status: status["spool"]["wal"], "hold WAL")["spool"]["wal"][0][0]
    assert position(oldest) > position(start)

    snapshot.restore()
    mirror.start()
    mirror.wait_until(lambda status: status["cause"] in ("hole", "gap"), "miss the WAL")
    time.sleep(1)  # For the receiver to act on what the mirror asks for.
    h.sender.run("resend", "--from", start, "--to", h.primary.lsn())
    assert_mirrored(h, timeout=60)
    assert mirror.log().count("built a database") == 1
