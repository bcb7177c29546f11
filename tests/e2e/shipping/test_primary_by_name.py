"""The sender finds the primary behind a host name, whatever another machine of that name does."""

import socket
import time

import pytest
from isolation import run_or_skip
from psycopg.conninfo import make_conninfo
from relay import Relay
from small_labs import FOR_PLANT, bring_up
from steps import add_standby, brief, follows
from verdict import promise

from lab import copies

NAME = "historian.test"


@pytest.fixture
def resolve(disks):
    """`resolve(*addresses)` gives NAME those, for this test and what it starts."""
    hosts = disks.in_memory(1) / "hosts"
    hosts.touch(0o644)
    run_or_skip("mount", "--bind", hosts, "/etc/hosts")
    return lambda *addresses: hosts.write_text(
        "127.0.0.1 localhost\n" + "".join(f"{address} {NAME}\n" for address in addresses)
    )


def use_name(historian):
    historian.sender.configure({"primary.conninfo": make_conninfo(historian.primary.sender_dsn, host=NAME)})


def test_the_sender_passes_over_a_hung_address_of_the_primarys_name(resolve, new_lab, cleanup):
    """The name has an address for each machine of a pair. The first hangs, and the sender restarts."""
    lab = new_lab(FOR_PLANT, primary_settings={"listen_addresses": "127.0.0.1,127.0.0.3"})
    h = lab.historian
    resolve("127.0.0.2", "127.0.0.3")
    use_name(h)
    bring_up(lab)
    copies.wait_until_sent(h)
    cleanup.enter_context(socket.create_server(("127.0.0.2", h.primary.port)))
    h.sender.stop()
    h.sender.start()
    took = follows(h, 45)
    promise(took, f"{f'live after {took} s' if took else 'not live after 45 s'}; sender {brief(h.sender)}")


def test_the_sender_follows_a_name_away_from_a_primary_that_hangs(resolve, new_lab, cleanup):
    """Its kernel still takes connections. After 20 s the standby is promoted, and is given the name."""
    lab = new_lab(FOR_PLANT, primary_settings={"wal_keep_size": "128MB"})
    h = lab.historian
    standby = add_standby(lab)
    standby.become_synchronous()
    resolve("127.0.0.1")
    use_name(h)
    bring_up(lab)
    copies.wait_until_sent(h)
    old = h.primary
    old.pause()
    time.sleep(20)
    standby.promote()
    # The lab's servers share one address, so a relay gives the standby another.
    cleanup.enter_context(Relay(f"127.0.0.1:{standby.port}", listen=("127.0.0.2", old.port)))
    resolve("127.0.0.2")
    took = follows(h, 35)
    promise(took, f"{f'live after {took} s' if took else 'not live after 35 s'}; sender {brief(h.sender)}")
