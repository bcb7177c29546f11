"""The sender's machine stands still just as the primary has asked it for its password."""

import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from kits.plant_network import Relay
from psycopg.conninfo import make_conninfo
from small_labs import FOR_PLANT, bring_up
from steps import missed, within
from verdict import open_bug, promise

from lab import wait_for

WAITING = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'ProcSignalBarrier'"


class Ambush(Relay):
    """Once it is armed, it holds each request for a password back until `go_on` is set."""

    def __init__(self, server):
        self.armed, self.asked, self.go_on = False, threading.Event(), threading.Event()
        super().__init__(server)
        self.callback(self.go_on.set)

    def _answer(self, server, client):
        if server.recv(1, socket.MSG_PEEK) == b"R" and self.armed:
            self.asked.set()
            self.go_on.wait()
        super()._answer(server, client)


@open_bug("only authentication_timeout ends a login")
def test_no_command_waits_for_a_sender_frozen_in_a_login(new_lab, after_labs):
    lab = new_lab(FOR_PLANT)
    h, primary = lab.historian, lab.historian.primary
    if int(primary.value("SHOW server_version_num")) < 150000:
        pytest.skip("DROP DATABASE waits for no other process")
    primary.sql("CREATE DATABASE one")
    primary.sql("REVOKE CONNECT ON DATABASE one FROM PUBLIC")  # Or the sender might freeze inside it.
    relay = after_labs.enter_context(Ambush(primary))
    in_clear = make_conninfo(primary.sender_dsn, port=relay.port, sslmode="disable", gssencmode="disable")
    h.sender.configure({"primary.conninfo": in_clear})
    bring_up(lab)

    relay.armed = True
    wait_for(relay.asked.is_set, "the sender's next login", 120)
    with ThreadPoolExecutor() as pool, h.sender.frozen():
        relay.go_on.set()
        if not any(" authentication" in title for title in primary.titles().values()):
            missed("the sender gave its login up before it was frozen")
        dropped = pool.submit(primary.sql, "DROP DATABASE one")
        wait_for(lambda: dropped.done() or primary.value(WAITING), "the command to end or to wait", 60)
        in_time = within(5, lambda: not primary.value(WAITING))
    dropped.result()
    promise(in_time, f"DROP DATABASE stopped waiting within 5 s: {bool(in_time)}")
