"""Three commands wait for a mirror that is paused."""

import contextlib
import re
import subprocess

import psutil
from small_labs import FOR_COMMANDS, bring_up
from steps import missed
from story import during
from verdict import open_bug, promise

from lab import wait_for


def give(node, *command):
    """Returns the command's process, once it waits for the node or its turn, or has given up."""
    arguments = [node.site.program("pgdiode"), *command, "--config", node.home / node.config_file.name]
    giver = subprocess.Popen(arguments, stdout=subprocess.DEVNULL, **node.site.popen_arguments())

    def sleeps():
        with contextlib.suppress(psutil.Error):
            return psutil.Process(giver.pid).num_ctx_switches().voluntary > 20

    wait_for(lambda: giver.poll() is not None or sleeps(), "the command to wait")
    for _ in during(0.3):
        pass
    return giver


@open_bug("those that wait for their turn poll a lock, so either may get it", race=True)
def test_a_cancel_does_not_overtake_its_reseed(new_lab):
    lab = new_lab(FOR_COMMANDS)
    (mirror,) = lab.historian.mirrors
    bring_up(lab)
    for done in range(1, 7):
        with mirror.frozen():
            givers = [give(mirror, *words.split()) for words in ("open", "reseed", "reseed --cancel")]
        if any([giver.wait() for giver in givers]):
            missed("a command gave up")
        wait_for(lambda: mirror.log().count("an operator asks for") >= 3 * done, "it to log them")
        taken = re.findall('an operator asks for "(.*)"', mirror.log())[-3:]
        promise(taken[-1] == "cancel-reseed", f"all exit 0, and the mirror took {taken}")
