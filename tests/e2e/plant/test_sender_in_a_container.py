"""A sender sees no network card of its machine."""

import subprocess

from small_labs import FOR_PLANT, bring_up


def test_only_a_sender_that_has_shipped_before_runs_with_no_machine(new_lab, own_network, disks):
    subprocess.run(["ip", "address", "add", "192.0.2.1/32", "dev", "lo"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/sys/class"], check=True)
    lab = new_lab(FOR_PLANT)
    h = lab.historian
    h.sender.set_environment(PGDIODE_MACHINE="")
    bring_up(lab)  # No clone could reach a loopback address.
    assert "clone" not in h.sender.status()["plant"]["trouble"]

    h.sender.stop()
    h.sender.configure({"link.to": "192.0.2.1:9"})
    h.sender.start()
    status = h.sender.wait_until(lambda status: status["plant"]["streaming"], "stream")
    assert "a clone could pass" in status["plant"]["trouble"]

    h.sender.stop()
    h.sender.wipe()
    for command in ("check", "send"):
        done = h.sender.run(command, check=False)
        assert done.returncode == 1 and "the host's /sys" in done.stdout + done.stderr
