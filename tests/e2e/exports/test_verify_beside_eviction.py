"""`verify` may be run on a node that is running, and so evicting."""

import json
import signal
import subprocess
import time

import psutil
import pytest
from small_labs import FOR_COMMANDS, bring_up
from steps import noise
from story import LOSSLESS, commit, wait_for_row
from verdict import promise


@pytest.mark.parametrize("evicts", [False, True])
def test_verify_finds_no_fork_where_a_receiver_has_evicted_a_run(new_lab, evicts):
    """The sender was restarted once. `verify` is paused between its two readings, as by a slow stick."""
    lab = new_lab(FOR_COMMANDS, spool_mb=64, diode_args=LOSSLESS)
    h = lab.historian
    (mirror,), (receiver,) = h.mirrors, h.receivers
    bring_up(lab)
    noise(h, 1)
    wait_for_row(mirror, commit(h))
    first_run = mirror.status()["run"]
    time.sleep(1.5)  # Then the next run mostly begins just where this one ends.
    h.sender.stop()
    h.sender.start()
    noise(h, 20)
    start = h.primary.lsn()
    noise(h, 4)
    end = h.primary.lsn()
    wait_for_row(mirror, commit(h))
    receiver.run("export", "--from", start, "--to", end, "--out", "some.pgdiode")

    command = [
        lab.site.program("pgdiode"),
        "verify",
        "--json",
        "--threads=1",
        "--keys",
        h.key_file("auditor"),
    ]
    paths = [receiver.home / "data", *["some.pgdiode"] * 40]
    with subprocess.Popen([*command, *paths], stdout=subprocess.PIPE, **lab.site.popen_arguments()) as verify:
        try:
            while psutil.Process(verify.pid).io_counters().read_chars < 80e6:
                assert verify.poll() is None
            verify.send_signal(signal.SIGSTOP)
            while evicts and any((receiver.data_dir / "spool").glob(f"{first_run}-*")):
                noise(h, 1)
                h.sync()
        finally:
            verify.send_signal(signal.SIGCONT)
        report = json.loads(verify.communicate()[0])
    (cluster,) = report["clusters"]
    found = {key: cluster[key] for key in ("forks", "unproven_joins") if cluster[key]}
    promise(not found, f"it finds {found} between the runs {cluster['runs']}")
