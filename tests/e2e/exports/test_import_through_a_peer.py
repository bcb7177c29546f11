"""A mirror follows only a full receiver, and the WAL of its gap is at that receiver's peer."""

import re

import pytest
from kits.exports import a_mirror_that_was_down, gap_of, said, stream
from small_labs import FOR_COMMANDS, bring_up
from steps import brief, lsn_number, shows, within
from story import LOSSLESS, commit, wait_for_row, wait_until_held
from verdict import promise


@pytest.mark.long
@pytest.mark.parametrize("case", ["room", "full", "mirror stopped"])
def test_an_import_that_succeeds_reaches_a_mirror_behind_a_full_peer(new_lab, case):
    """Both receivers have evicted the gap. The one that takes the import is full, or has been given room."""
    h = a_mirror_that_was_down(new_lab, 200, peer=True, other_quota_mb=128)
    (mirror,), (_, other) = h.mirrors, h.receivers
    row = commit(h)
    missing = [*gap_of(mirror)[:3], h.primary.lsn()]
    h.sender.run("export", *missing, "--wal-dir", h.primary.home / "data/pg_wal", "--out", "gap.pgdiode")
    if case != "full":
        other.stop()
        other.configure({"spool.quota_mb": 512})
        other.start()
        other.wait_for_state("live")
    if case == "mirror stopped":
        mirror.stop()
    done = other.run("import", "gap.pgdiode", check=False)
    if case == "mirror stopped":
        mirror.start()
    resumed = within(30, lambda: shows(mirror, row))
    promise(resumed and done.returncode == 0, f"{said(done)}\n{brief(mirror)}")


@pytest.mark.long
def test_a_full_receiver_passes_on_what_it_has_evicted_and_its_peer_still_holds(new_lab):
    h = a_mirror_that_was_down(new_lab, 200, peer=True)
    (mirror,) = h.mirrors
    row = commit(h)
    promise(within(30, lambda: shows(mirror, row)), str(brief(mirror)))


@pytest.mark.long
@pytest.mark.parametrize("case", ["running", "stopped", "stopped, and its receiver restarted"])
def test_an_import_succeeds_only_once_the_mirror_of_a_full_peer_has_read_it(new_lab, case):
    """Each of two full receivers has a mirror at the gap. The importer's own reads all of it."""
    lab = new_lab(
        FOR_COMMANDS,
        receivers=2,
        mirrors=2,
        link_mbit=400,
        diode_args=LOSSLESS,
        config={"sender": {"spool.quota_mb": 32}, "receiver": {"spool.quota_mb": 128}},
        primary_settings={"wal_keep_size": "512MB"},
    )
    h = lab.historian
    (importer, peer), (near, far) = h.receivers, h.mirrors
    for mirror, receiver in zip(h.mirrors, h.receivers):
        mirror.configure({"channel.receivers": [receiver.config()["channel.listen"]]})
    bring_up(lab)
    for mirror in h.mirrors:
        wait_for_row(mirror, commit(h))
        mirror.stop()
    stream(h, 180)
    for mirror in h.mirrors:
        mirror.start()
    first = min((gap_of(mirror)[1] for mirror in h.mirrors), key=lsn_number)
    row = commit(h)
    files = ["--wal-dir", h.primary.home / "data/pg_wal"]
    h.sender.run("export", "--from", first, "--to", h.primary.lsn(), *files, "--out", "gap.pgdiode")
    if case != "running":
        far.stop()
    if "restarted" in case:
        peer.stop()
        peer.start()
        peer.wait_for_state("live")
        commit(h)
        wait_until_held(h, peer)

    done = importer.run("import", "gap.pgdiode", check=False)
    wait_for_row(near, row)
    if case != "running":
        far.start()
        advice = re.search(r"--from \S+", done.stderr)
        promise(done.returncode == 1 and advice, f"{said(done)}\n{brief(far)}")
        gap_of(far)
        done = importer.run("import", "gap.pgdiode", *advice[0].split(), check=False)
    promise(done.returncode == 0 and within(30, lambda: shows(far, row)), f"{said(done)}\n{brief(far)}")
