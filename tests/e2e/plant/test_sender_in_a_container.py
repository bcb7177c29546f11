"""A sender sees no network card of its machine."""

import subprocess

from kits.failovers import asks_for_a_name
from small_labs import FOR_PLANT, bring_up
from story import assert_mirrored


def test_only_a_sender_that_has_shipped_before_runs_and_its_boot_names_it(new_lab, own_network, disks):
    subprocess.run(["ip", "address", "add", "192.0.2.1/32", "dev", "lo"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/sys/class"], check=True)
    lab = new_lab(FOR_PLANT)
    h = lab.historian
    h.sender.set_environment(PGDIODE_MACHINE="")
    bring_up(lab)  # No clone could reach a loopback address.
    assert "clone" not in h.sender.status()["plant"]["trouble"]

    h.sender.stop()
    h.sender.configure({"link.to": [h.proxy.listen, "192.0.2.1:9"]})
    h.sender.start()
    status = h.sender.wait_until(lambda status: status["plant"]["streaming"], "stream")
    assert "a reboot would look like a clone" in status["plant"]["trouble"]
    assert_mirrored(h)

    def start_again():
        h.sender.stop()
        h.primary.restart()
        h.sender.start()

    start_again()  # As the container does, which raises no alarm.
    assert_mirrored(h)

    other_boot = lab.site.home / "boot_id"
    other_boot.write_text("5f0c7a52-0000-4000-8000-000000000001\n")
    other_boot.chmod(0o644)
    subprocess.run(["mount", "--bind", other_boot, "/proc/sys/kernel/random/boot_id"], check=True)
    start_again()  # As a clone of its disks does.
    h.mirrors[0].run("name-plant", asks_for_a_name(h.mirrors[0], "new machine"))
    assert_mirrored(h)

    h.sender.stop()
    h.sender.wipe()
    for command in ("check", "send"):
        done = h.sender.run(command, check=False)
        assert done.returncode == 1 and "the host's /sys" in done.stdout + done.stderr
