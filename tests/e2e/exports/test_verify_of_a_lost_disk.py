"""`verify` takes a file that has gone for one that a running node has evicted."""

import signal
import subprocess

import psutil
import pytest
from small_labs import FOR_COMMANDS, bring_up
from steps import missed, noise
from story import LOSSLESS, commit, wait_for_row
from verdict import promise

from lab.disk import flip_bits


@pytest.mark.parametrize("goes", [True, False])
def test_verify_does_not_pass_a_rotten_spool_whose_disk_goes_away(new_lab, goes):
    """The auditor has a copy of a spool, and an export. The copy's directory goes, as if it was unmounted."""
    lab = new_lab(FOR_COMMANDS, diode_args=LOSSLESS)
    h = lab.historian
    (mirror,), (receiver,) = h.mirrors, h.receivers
    bring_up(lab)
    noise(h, 8)
    start = h.primary.lsn()
    noise(h, 4)
    end = h.primary.lsn()
    wait_for_row(mirror, commit(h))
    receiver.run("export", "--from", start, "--to", end, "--out", "some.pgdiode")
    receiver.stop()
    stick = lab.site.home / "stick"
    lab.site.run(["cp", "-a", receiver.home / "data/spool", stick])
    for file in stick.glob("*.seg"):
        flip_bits(file)

    command = [lab.site.program("pgdiode"), "verify", "--threads=1", "--keys", h.key_file("auditor")]
    paths = [stick, *["some.pgdiode"] * 40]
    with subprocess.Popen([*command, *paths], stdout=subprocess.PIPE, **lab.site.popen_arguments()) as verify:
        try:
            while psutil.Process(verify.pid).io_counters().read_chars < 60e6:
                if verify.poll() is not None:
                    missed("it had finished")
            verify.send_signal(signal.SIGSTOP)
            if goes:
                stick.rename(stick.with_name("gone"))
        except psutil.Error:
            missed("it had finished")
        finally:
            verify.send_signal(signal.SIGCONT)
        report = verify.communicate()[0].decode()
    promise(verify.returncode != 0, f"it exits with {verify.returncode}: {report}")
