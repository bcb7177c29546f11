"""A receiver's check and reload go by what is no longer so."""

import contextlib
import socket

from small_labs import FOR_PLANT, bring_up
from verdict import open_bug, promise

from lab import wait_for


def link_port_is_free(receiver):
    host, port = receiver.config()["link.listen"].rsplit(":", 1)
    with socket.socket(type=socket.SOCK_DGRAM) as probe, contextlib.suppress(OSError):
        probe.bind((host, int(port)))
        return True


@open_bug("a failed historian keeps its data directory locked")
def test_check_does_not_call_a_failed_historian_running(new_lab, cleanup):
    lab = new_lab(FOR_PLANT, historians=2, shared_link=True, mirrors=0)
    bring_up(lab)
    first, second = (h.receivers[0] for h in lab.historians)
    first.wait_for_state()
    first.stop()
    # If both historians fail, the process ends.
    wait_for(lambda: link_port_is_free(first), "the link's port to be free")
    host, port = second.config()["channel.listen"].rsplit(":", 1)
    cleanup.enter_context(socket.create_server((host, int(port))))
    first.start()
    wait_for(lambda: "Trying again in 4" in first.log(), "the historian to fail", 120)
    done = second.run("check", check=False)
    promise("the node is running" not in done.stdout, done.stdout)
