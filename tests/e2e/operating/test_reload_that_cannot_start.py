"""A reload that succeeds is in force. After one that fails, every node goes on as before."""

import os
import shutil
import signal
import socket
import time

import pytest
from small_labs import FOR_COMMANDS, bring_up
from steps import pgdiode
from story import commit, configured, wait_for_row
from verdict import promise

from lab import wait_for
from lab.hub import major_of


def starts(node):
    return node.log().count("has started")


def restarts(node, before):
    """Whether the node starts again in its process, or else that ends."""
    wait_for(lambda: starts(node) > before or not node.running, "the node to start or end", 120)
    return node.running


@pytest.mark.parametrize("role", ["senders", "receivers", "mirrors"])
def test_a_file_with_which_the_node_cannot_start_is_refused(new_lab, role):
    lab = new_lab(FOR_COMMANDS)
    h = lab.historian
    (node,) = getattr(h, role)
    bring_up(lab)
    with socket.create_server(("127.0.0.1", 0)) as tcp, socket.socket(type=socket.SOCK_DGRAM) as udp:
        udp.bind(("127.0.0.1", 0))
        taken, under_a_file = "%s:%d" % tcp.getsockname(), str(node.home / node.config_file.name / "data")
        mistakes = [({"status_listen": taken}, "cannot listen")]
        if role == "receivers":
            mistakes.append(({"channel.listen": taken}, "cannot listen"))
            mistakes.append(({"link.listen": "%s:%d" % udp.getsockname()}, "cannot listen"))
        if role == "mirrors":
            mistakes.append(({"postgres.listen": taken}, "cannot listen"))
            mistakes.append(({"postgres.listen": node.config()["status_listen"]}, "two settings"))
            mistakes.append(({"postgres.bin_dir": str(node.home)}, "bin_dir"))
            mistakes.append(({"postgres.shared_buffers_mb": 9_000_000}, "more than this machine's"))
            for other in filter(None, os.environ.get("PGDIODE_PG_BINS", "").split(":")):
                if major_of(other) != major_of(lab.options.pg_bin):
                    mistakes.append(({"postgres.bin_dir": other}, "the plant runs PostgreSQL"))
            mistakes.append(({"past.keep_days": 1, "past.directory": under_a_file}, "cannot write"))
        for settings, words in mistakes:
            with configured(node, settings):
                done = node.run("reload", check=False)
            promise(done.returncode == 1 and words in done.stderr, f"{settings}: {done.stdout}{done.stderr}")
            wait_for_row(h.mirrors[0], commit(h))
            assert "the last reload" in node.status(timeout=60)["trouble"]

    with configured(node, {"data_dir": under_a_file}):
        node.send_signal(signal.SIGHUP)
        wait_for(lambda: node.log().count("the reload changes nothing") > len(mistakes), "the refusal", 120)
    node.run("reload")
    assert "the last reload" not in node.status(timeout=60).get("trouble", "")
    wait_for_row(h.mirrors[0], commit(h))


def test_a_node_that_goes_back_keeps_the_keys_that_it_last_had(new_lab):
    lab = new_lab(FOR_COMMANDS)
    (receiver,) = lab.historian.receivers
    receiver.start()
    first = receiver.wait_until(lambda status: status.get("keys"), "start")["keys"]
    (old,) = [key["id"] for key in first if key["kind"] == "channel"]
    pgdiode(lab, "keys", "rotate", lab.historian.key_file("receiver"))
    pgdiode(lab, "keys", "revoke", lab.historian.key_file("receiver"), old)
    keys = receiver.wait_until(lambda status: "revoked" in str(status["keys"]), "revoke the key")["keys"]
    with socket.create_server(("127.0.0.1", 0)) as taken:
        receiver.configure({"channel.listen": "%s:%d" % taken.getsockname()})
        promise(receiver.run("reload", check=False).returncode == 1, "the reload's exit code")
    assert starts(receiver) == 2 and receiver.status(timeout=60)["keys"] == keys


def test_a_sender_outlives_the_renaming_of_its_only_file(new_lab):
    lab = new_lab(FOR_COMMANDS)
    h = lab.historian
    directory = h.sender.home / "senders"
    directory.mkdir()
    file = directory / "first.toml"
    shutil.copy(h.sender.config_file, file)
    h.sender.command = lambda: [lab.site.program("pgdiode"), "send", "--config", directory]
    bring_up(lab)
    for turn in range(1, 4):
        file = file.rename(directory / f"{turn}.toml")
        h.sender.send_signal(signal.SIGHUP)
        promise(restarts(h.sender, turn), h.sender.log_tail(3))
    wait_for_row(h.mirrors[0], commit(h))


def test_a_mistake_that_is_saved_just_after_a_reload_does_not_count(new_lab):
    lab = new_lab(FOR_COMMANDS)
    sender = lab.historian.sender
    bring_up(lab)
    for turn in range(1, 6):
        before, refusals = starts(sender), sender.log().count("changes nothing")
        sender.configure({"spool.quota_mb": 250 - turn})
        sender.send_signal(signal.SIGHUP)
        time.sleep(0.05)  # If the sender is slower than this, it refuses the reload.
        with configured(sender, {"spool.qouta_mb": 100}):
            wait_for(
                lambda: starts(sender) > before
                or sender.log().count("changes nothing") > refusals
                or not sender.running,
                "the reload",
                120,
            )
        promise(sender.running, sender.log_tail(3))


def test_historians_on_one_fibre_change_its_rate_with_no_failed_start(new_lab):
    lab = new_lab(FOR_COMMANDS, historians=2, shared_link=True)
    bring_up(lab)
    sender = lab.historian.sender
    for turn in range(1, 4):
        for h in lab.historians:
            h.sender.configure({"link.rate_mbit": 190 - turn})
        sender.run("reload")
        assert restarts(sender, 2 * turn + 1)
    promise("Trying again" not in sender.log(), sender.log_tail(8))
    for h in lab.historians:
        wait_for_row(h.mirrors[0], commit(h))


def test_a_receivers_status_takes_the_port_of_its_channel(new_lab):
    lab = new_lab(FOR_COMMANDS)
    (receiver,) = lab.historian.receivers
    bring_up(lab)
    before = receiver.config()
    receiver.configure({"status_listen": before["channel.listen"], "channel.listen": before["status_listen"]})
    done = receiver.run("reload", check=False)
    promise(done.returncode == 0 and starts(receiver) == 2, done.stderr)
