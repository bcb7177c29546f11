"""What a receiver keeps for the mirrors, and what it says of that."""

from story import assert_mirrored, commit, wait_for_cause, wait_for_copy, wait_until_sent, write


def can_seed(status):
    return status["spool"]["can_seed"]


def test_a_receiver_cannot_seed_while_a_gap_follows_its_copy(start_lab):
    h = start_lab(commit, receivers=1, config={"sender": {"spool.quota_mb": 32}}).historian
    (receiver,), (mirror,) = h.receivers, h.mirrors
    wait_for_copy(h)
    receiver.wait_until(can_seed, "be able to seed")
    h.proxy.cut()
    for _ in range(16):
        write(h, 4)
        wait_until_sent(h)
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
