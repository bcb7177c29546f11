"""A command's exit code is true, though another waits for the same node."""

import contextlib
import signal
import subprocess

import psutil
import pytest
from small_labs import FOR_COMMANDS, bring_up
from steps import missed, within
from story import during
from verdict import promise

from lab import wait_for


@contextlib.contextmanager
def giving(node, *command):
    """Yields the command's process, once it waits for the node or has given up."""
    arguments = [node.site.program("pgdiode"), *command, "--config", node.home / node.config_file.name]
    output = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}

    def waits():
        with contextlib.suppress(psutil.Error):
            return any("/commands/" in file.path for file in psutil.Process(giver.pid).open_files())

    with subprocess.Popen(arguments, **output, **node.site.popen_arguments()) as giver:
        wait_for(lambda: giver.poll() is not None or waits(), "the command to wait")
        for _ in during(0.5):  # It has opened its file, and is yet to post it.
            pass
        yield giver


@pytest.mark.parametrize("reseed", ["interrupted", "none"])
def test_a_cancel_that_succeeds_keeps_the_database(new_lab, reseed):
    lab = new_lab(FOR_COMMANDS)
    (mirror,) = lab.historian.mirrors
    bring_up(lab)
    with contextlib.ExitStack() as stack:
        with mirror.frozen():
            if reseed == "interrupted":
                with giving(mirror, "reseed") as giver:
                    giver.send_signal(signal.SIGTERM)
            cancel = stack.enter_context(giving(mirror, "reseed", "--cancel"))
        said, _ = cancel.communicate()
    if cancel.returncode != 0:
        missed("the cancel gave up")
    rebuilds = within(5, lambda: mirror.status().get("building") or "replaces the old one" in mirror.log())
    promise(not rebuilds, f"{said}{mirror.run('logbook').stdout}")


@pytest.mark.parametrize("earlier", [True, False], ids=["twice", "once"])
def test_a_command_fails_while_its_node_is_down(new_lab, earlier):
    lab = new_lab(FOR_COMMANDS, mirrors=0)
    sender = lab.historian.sender
    bring_up(lab)
    sender.stop()
    with giving(sender, "resend", "--copy") if earlier else contextlib.nullcontext():
        done = sender.run("resend", "--copy", check=False)
    promise(done.returncode == 1, f"exit {done.returncode}: {done.stdout}{done.stderr}")
