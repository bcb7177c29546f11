"""A node whose quota is too small says so before that costs WAL, and a small quota is kept."""

import time

import pytest
from small_labs import FOR_LINK, FOR_PLANT, bring_up
from steps import brief, follows, lsn_number, noise, repeating, serving, shows, state, within
from story import NO_CHANCE_BURSTS, commit, during, wait_for_row
from verdict import promise

from lab.disk import used_bytes

BELOW_THE_SENDERS = "set spool.quota_mb to 256 or more"
NO_LOAN = {"spool.borrow_percent": 0}


def set_quota(node, megabytes):
    node.stop()
    node.configure({"spool.quota_mb": megabytes})
    node.start()


def most_used_under_load(h, cuts):
    """The most bytes that the receiver has on its disk."""
    (receiver,) = h.receivers
    most = 0

    def measure():
        nonlocal most
        if used_bytes(receiver.data_dir) > most:
            with receiver.frozen():
                most = max(most, used_bytes(receiver.data_dir))

    with repeating(measure, 0.02), repeating(lambda: noise(h, 1), 0.3):
        for seconds in (2, 6, 10, 0):
            for _ in during(8):
                pass
            if cuts:
                h.proxy.cut()
            for _ in during(seconds):
                pass
            h.proxy.mend()
    return most


def test_a_receiver_that_may_not_borrow_says_that_its_quota_is_below_the_senders(new_lab):
    lab = new_lab(FOR_LINK, config={"receiver": {"spool.quota_mb": 128, **NO_LOAN}})
    h = lab.historian
    bring_up(lab)
    (receiver,) = h.receivers
    receiver.wait_until(lambda status: BELOW_THE_SENDERS in status["trouble"], "name the sender's quota")
    set_quota(receiver, 256)
    wait_for_row(h.mirrors[0], commit(h))
    status = receiver.wait_for_state("live")
    assert status["trouble"] == status["plant"]["trouble"] == ""


def test_site_check_fails_for_a_receiver_that_cannot_hold_the_senders_quota(new_lab):
    lab = new_lab(FOR_LINK)
    (receiver,) = lab.historian.receivers
    bring_up(lab)
    receiver.wait_for_state("live")
    config, site_file = receiver.config(), lab.site.home / "site.toml"
    (lab.site.home / "h1.receiver.key").symlink_to(receiver.directory / config["key_file"])

    def check(quota):
        site_file.write_text(
            f"""key_dir = '{lab.site.home}'
            machine.a.address = '127.0.0.1'
            receiver = {{machines = 'a', spool.quota_mb = {quota}, spool.borrow_percent = 0}}
            [historian.h1]
            number = 1
            receiver = {{channel.listen = '{config["channel.listen"]}', data_dir = '{receiver.data_dir}'}}"""
        )
        return lab.site.run([lab.site.program("pgdiode"), "site", "check", "-c", site_file], check=False)

    assert check(256).returncode == 0
    refused = check(128)
    assert refused.returncode == 1 and BELOW_THE_SENDERS in refused.stderr
    receiver.stop()
    assert check(128).returncode == 0


def test_both_quotas_can_be_lowered_while_the_sender_is_stopped(new_lab):
    lab = new_lab(FOR_PLANT)
    h, (receiver,) = lab.historian, lab.historian.receivers
    bring_up(lab)
    h.sender.stop()
    for node in (h.sender, receiver):
        node.configure({"spool.quota_mb": 100})
    receiver.run("reload")
    h.sender.start()
    assert follows(h) and receiver.status()["spool"]["quota_bytes"] == 100 << 20


@pytest.mark.long
def test_a_takeover_by_a_spare_with_a_larger_quota_stops_no_receiver(new_lab):
    lab = new_lab(FOR_PLANT, senders=2, receivers=2, spool_mb=64)
    h = lab.historian
    bring_up(lab)
    working, spare = h.wait_for_spare()
    set_quota(spare, 256)
    assert h.wait_for_spare() == (working, spare) and follows(h)
    working.kill()
    for receiver in h.receivers:
        receiver.wait_until(lambda s: s["spool"]["quota_bytes"] == 256 << 20, "take the spare's quota")
    stopped = within(3, lambda: not all(receiver.running for receiver in h.receivers))
    promise(not stopped and follows(h, 120), h.receivers[0].log_tail(3))


def test_a_sender_says_that_a_flood_outgrows_its_spool_and_slot_before_it_evicts_any_of_that(new_lab):
    """The plant writes 75 MB at once, which a link of 100 Mbit/s cannot send twice. The spool holds 96,
    and the plant keeps 64 for repair."""
    config = {"sender": {"spool.quota_mb": 96}}
    limit = {"max_slot_wal_keep_size": "128MB"}
    lab = new_lab(FOR_LINK, link_mbit=100, config=config, diode_args=NO_CHANCE_BURSTS, primary_settings=limit)
    h = lab.historian
    bring_up(lab)
    wait_for_row(h.mirrors[0], commit(h))
    assert h.sender.status()["plant"]["trouble"] == ""
    before = lsn_number(h.primary.lsn())
    noise(h, 75)
    status = h.receivers[0].wait_until(lambda s: "quota: " in s["plant"]["trouble"], "hear of the quota")
    assert lsn_number(status["plant"]["repairable_from_lsn"]) <= before


@pytest.mark.long
def test_a_cut_in_a_flood_that_goes_on_is_repaired_from_the_slot(new_lab):
    """The plant writes faster than the link until after the cut, and the slot has room for all of it."""
    config = {"sender": {"spool.quota_mb": 96}}
    lab = new_lab(FOR_LINK, link_mbit=100, spool_mb=1024, config=config, diode_args=NO_CHANCE_BURSTS)
    h = lab.historian
    bring_up(lab)
    (mirror,) = h.mirrors
    wait_for_row(mirror, commit(h))
    first = lsn_number(h.primary.lsn())
    with repeating(lambda: noise(h, 2), 0.1):
        mirror.wait_until(lambda s: lsn_number(s["replayed_lsn"]) > first + 60e6, "replay 60 MB")
        h.proxy.cut()
        time.sleep(1)
        h.proxy.mend()
        within(15, lambda: state(mirror).startswith("halted"))
    row = commit(h)
    within(150, lambda: shows(mirror, row) or state(mirror).startswith("halted"))
    promise(shows(mirror, row) and "halted at" not in mirror.log(), f"the mirror is {state(mirror)}")


@pytest.mark.long
@pytest.mark.parametrize("quota, senders", [(16, 256), (128, 2048)])
def test_a_cut_heals_at_a_receiver_that_is_smaller_than_the_sender(new_lab, quota, senders):
    """The cut takes 30 MB."""
    lab = new_lab(FOR_LINK, spool_mb=senders, config={"receiver": {"spool.quota_mb": quota}})
    h = lab.historian
    bring_up(lab)
    (mirror,), (receiver,) = h.mirrors, h.receivers
    noise(h, 20)
    h.sync()
    with repeating(lambda: noise(h, 1), 0.3):
        h.proxy.cut()
        time.sleep(10)
        h.proxy.mend()
        within(120, lambda: serving(mirror) or state(mirror) == "halted/gap")
        healed = within(3, lambda: serving(mirror))
    promise(healed, f"{brief(mirror)}; the receiver: {brief(receiver)}")


@pytest.mark.long
@pytest.mark.parametrize(
    "quota, senders, cuts",
    [(16, 16, True), (16, 16, False), (16, 32, True), (16, 32, False), (64, 128, True), (128, 2048, True)],
)
def test_a_receiver_keeps_to_a_small_quota(new_lab, quota, senders, cuts):
    """With no cut, the link still has its bursts."""
    lab = new_lab(
        FOR_LINK, link_mbit=400, config={"sender": {"spool.quota_mb": senders}, "receiver": NO_LOAN}
    )
    h = lab.historian
    (receiver,) = h.receivers
    bring_up(lab)
    set_quota(receiver, quota)
    receiver.wait_until(lambda _: used_bytes(receiver.data_dir) < quota << 20, "be within its quota")
    allowed = quota + 1  # For its small files.
    most = most_used_under_load(h, cuts)
    promise(most < allowed << 20, f"{most / 2**20:.1f} MB under a quota of {quota}")
