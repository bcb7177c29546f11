"""`verify` reads every spool of a data directory, and passes no file that is corrupt."""

import os

from steps import noise, pgdiode
from story import wait_for_copy

from lab import wait_for
from lab.disk import flip_bits


def largest(files):
    return max(files, key=lambda file: file.stat().st_size)


def report(h, node):
    return pgdiode(node, "verify", "--keys", h.key_file("auditor"), node.home / "data", check=False).stdout


def test_wal_that_waits_beyond_a_gap_is_checked(halted):
    h, _ = halted
    (mirror,) = h.mirrors
    noise(h, 8)
    waiting = mirror.data_dir / "waiting-wal"
    wait_for(lambda: sum(file.stat().st_size for file in waiting.glob("*.seg")) > 8e6, "WAL that waits")
    mirror.stop()
    sound = report(h, mirror)
    assert "GAP" in sound and "DAMAGE" not in sound

    # Frames that the file's index has yet to list show only as missing.
    flip_bits(largest(waiting.glob("*.seg")))
    assert report(h, mirror).count("GAP") > sound.count("GAP")


def test_a_file_that_is_all_noise_is_damaged(start_lab):
    h = start_lab(receivers=1, mirrors=1).historian
    (receiver,) = h.receivers
    wait_for_copy(h)
    receiver.stop()
    assert "DAMAGE" not in report(h, receiver)

    file = largest(receiver.data_dir.glob("spool/*.seg"))
    file.write_bytes(os.urandom(file.stat().st_size))
    assert f"{file.name}: its index is damaged" in report(h, receiver)
