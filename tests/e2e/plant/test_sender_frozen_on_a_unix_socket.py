"""A sender that freezes together with its watchdog is killed, and so holds up no checkpoint."""

import psycopg
from small_labs import FOR_PLANT
from verdict import promise

from lab import copies


def test_a_sender_on_a_unix_socket_that_freezes_with_its_watchdog_holds_up_no_checkpoint(new_lab, cleanup):
    """The slot passes its limit before the server has given the stream up."""
    lab = new_lab(FOR_PLANT, mirrors=0)
    h = lab.historian
    h.primary.configure({"unix_socket_directories": h.primary.home, "max_slot_wal_keep_size": "64MB"})
    h.primary.restart()
    h.sender.configure(
        {"primary.conninfo": psycopg.conninfo.make_conninfo(h.primary.sender_dsn, host=str(h.primary.home))}
    )
    lab.start()
    copies.wait_until_sent(h)
    c = cleanup.enter_context(h.primary.connect())
    cleanup.enter_context(h.sender.frozen())
    for _ in range(7):
        c.execute("SELECT pg_logical_emit_message(true, '', repeat('x', 1000000)), pg_switch_wal()")
    c.execute("SET statement_timeout = '30s'")
    try:
        c.execute("CHECKPOINT")
    except psycopg.errors.QueryCanceled:
        promise(False, "the checkpoint had not ended after 30 s")
