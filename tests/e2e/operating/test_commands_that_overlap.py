"""A command's exit code is true, though another waits for the same node."""

import contextlib
import re
import signal

import pytest
from kits.procedures import giving
from small_labs import FOR_COMMANDS, bring_up
from steps import missed, within
from verdict import promise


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


def test_a_cancel_does_not_overtake_its_reseed(new_lab):
    lab = new_lab(FOR_COMMANDS)
    (mirror,) = lab.historian.mirrors
    bring_up(lab)
    for _ in range(6):
        with contextlib.ExitStack() as stack:
            with mirror.frozen():
                commands = ("open", "reseed", "reseed --cancel")
                givers = [stack.enter_context(giving(mirror, *words.split())) for words in commands]
            if any([giver.wait() for giver in givers]):
                missed("a command gave up")
        taken = re.findall('an operator asks for "(.*)"', mirror.log())[-3:]
        promise(taken == ["open", "reseed", "cancel-reseed"], f"all exit 0, and the mirror took {taken}")
