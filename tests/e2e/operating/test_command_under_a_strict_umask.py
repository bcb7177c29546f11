"""Root gives a command to a node that runs as another user, on a disk that is slow for a moment."""

import os
import shutil
import subprocess

import pytest
from small_labs import FOR_COMMANDS, bring_up
from steps import missed, within
from verdict import promise

pytestmark = pytest.mark.skipif(
    os.geteuid() != 0 or not shutil.which("strace"), reason="needs root and strace"
)

SLOW_FCHMOD = ["strace", "-o", "/dev/null", "-e", "trace=fchmod", "-e", "inject=fchmod:delay_enter=2000000"]


@pytest.mark.parametrize("umask", ["027", "022"])
def test_a_command_that_succeeds_has_reached_its_node(new_lab, umask):
    if subprocess.run([*SLOW_FCHMOD, "true"], check=False).returncode != 0:
        pytest.skip("this machine allows no tracing")
    lab = new_lab(FOR_COMMANDS, mirrors=0)
    sender = lab.historian.sender
    bring_up(lab)
    sender.wait_for_state("live", timeout=120)
    config = sender.home / sender.config_file.name
    command = [*SLOW_FCHMOD, sender.site.program("pgdiode"), "resend", "--copy", "--config", config]
    done = subprocess.run(command, umask=int(umask, 8), capture_output=True, text=True, check=False)
    if done.returncode != 0:
        missed(done.stderr)
    taken = within(5, lambda: "an operator asks for" in sender.log())
    promise(taken, f"it exits 0 and says: {done.stdout}")
