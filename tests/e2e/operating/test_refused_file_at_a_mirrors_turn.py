"""A mirror that waits for its turn to restart stays up for as long as it could not start again."""

import socket

from small_labs import FOR_COMMANDS, bring_up
from steps import ask, serving

from lab import wait_for
from lab.plant import PATIENCE


def test_a_restart_is_put_off_while_the_file_is_wrong_or_its_port_is_taken(new_lab, cleanup):
    lab = new_lab(FOR_COMMANDS, mirrors=2)
    bring_up(lab)
    mirror, sibling = lab.historian.mirrors

    def put_off_for(cause):
        mirror.wait_until(
            lambda s: "put off" in s["trouble"] and cause in s["trouble"], "put its restart off"
        )

    other = cleanup.enter_context(socket.socket())
    other.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)  # So it is in nobody's way until it listens.
    other.bind((mirror.host, 0))
    status_listen = mirror.config()["status_listen"]
    sibling.stop()
    mirror.configure({"postgres.shared_buffers_mb": 48})
    mirror.run("reload")
    mirror.wait_until(lambda s: "waits for the sibling" in str(s["warnings"]), "wait for its turn")
    mirror.configure({"postgres.shared_bufers_mb": 64})
    assert mirror.run("reload", check=False).returncode == 1
    put_off_for("shared_bufers_mb")

    other.listen()
    taken = "{}:{}".format(*other.getsockname())
    mirror.configure({"postgres.shared_bufers_mb": None, "status_listen": taken})
    wait_for(lambda: taken in mirror.log(), "the taken port to be named", PATIENCE)
    sibling.start()
    wait_for(lambda: serving(sibling), "the sibling to serve", PATIENCE)
    sibling.run("restart")  # It gets a turn only if the other mirror is serving.
    wait_for(lambda: not sibling.running, "the sibling's turn", PATIENCE)
    assert mirror.answers()

    sibling.start()
    mirror.configure({"status_listen": status_listen})
    wait_for(lambda: not mirror.running, "its turn", PATIENCE)
    mirror.start()
    wait_for(lambda: ask(mirror, "SHOW shared_buffers")[0] == "48MB", "the new setting", PATIENCE)
