"""A reload that succeeds is in force. After one that fails, every node goes on as before."""

import socket

from small_labs import FOR_COMMANDS, bring_up
from steps import ask, within
from story import commit, newest_row
from verdict import promise

from lab import wait_for


def test_a_refused_file_does_not_end_a_mirror_that_waits_for_its_turn(new_lab):
    lab = new_lab(FOR_COMMANDS, mirrors=2)
    bring_up(lab)
    mirror, sibling = lab.historian.mirrors
    sibling.stop()
    mirror.configure({"postgres.shared_buffers_mb": 48})
    mirror.run("reload")
    mirror.configure({"postgres.shared_bufers_mb": 64})
    assert mirror.run("reload", check=False).returncode == 1
    sibling.start()
    wait_for(lambda: not mirror.running or ask(mirror, "SHOW shared_buffers")[0] == "48MB", "its turn", 180)
    row = commit(lab.historian)
    within(30, lambda: not mirror.running or newest_row(mirror) == row)
    promise(newest_row(mirror) == row, mirror.log_tail(6))
    assert "shared_bufers_mb" in mirror.status()["trouble"]


def test_a_mirror_keeps_its_port_if_the_new_one_is_taken_before_its_turn(new_lab, cleanup):
    lab = new_lab(FOR_COMMANDS, mirrors=2)
    bring_up(lab)
    mirror, sibling = lab.historian.mirrors
    sibling.stop()
    other = cleanup.enter_context(socket.socket())
    other.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)  # So it is in nobody's way until it listens.
    other.bind((mirror.host, 0))
    mirror.configure({"postgres.listen": "{}:{}".format(*other.getsockname())})
    mirror.run("reload")
    other.listen()
    sibling.start()
    wait_for(lambda: not mirror.running or mirror.log().count('" has started') > 1, "its turn", 180)
    row = commit(lab.historian)
    within(120, lambda: not mirror.running or newest_row(mirror) == row)
    promise(newest_row(mirror) == row, mirror.log_tail(6))
