"""The commands of docs/commissioning.md, between two network namespaces whose cable carries nothing back."""

import contextlib
import re

import pytest
from kits.links import Machine

from lab import wait_for
from lab.build import CHECKOUT

SECTIONS = dict(
    re.findall(r"^### (.*)\n([^#]*)", (CHECKOUT / "docs/commissioning.md").read_text(), re.MULTILINE)
)


def blocks(section):
    return re.findall(r"```sh\n(.*?)```", SECTIONS[section], re.DOTALL)


@pytest.fixture
def machines():
    with contextlib.ExitStack() as stack:
        yield Machine(stack), Machine(stack)


@contextlib.contextmanager
def diode(plant, corporate):
    """A new cable, set up as far as the page's addresses, with the strictest rp_filter."""
    plant.run(f"ip link add eth1 type veth peer name eth1 netns {corporate.path}")
    corporate.run("tc qdisc add dev eth1 root pfifo limit 0; sysctl net.ipv4.conf.all.rp_filter=1")
    for machine, commands in zip((corporate, plant), blocks("Addresses"), strict=True):
        machine.run(commands)
    yield
    assert plant.packets("tx") > 0
    assert plant.packets("rx") == 0
    plant.run("ip link delete eth1")


def test_a_mirror_follows_by_unicast_broadcast_and_multicast(machines, create_lab):
    plant, corporate = machines
    with plant:
        h = create_lab(receivers=1, link_mbit=100).historians[0]
        h.primary.sql("CREATE TABLE crossed (way text)")
    sender, receiver, mirror = h.sender, h.receivers[0], h.mirrors[0]
    for node in (sender, receiver, mirror):
        node.site.hand_over(node.home)

    def configure(section):
        sender.configure({"link.to": [re.search(r'link.to = \["(.*?)"', SECTIONS[section])[1]]})
        receiver.configure({"link.listen": re.search(r'link.listen = "(.*?)"', SECTIONS[section])[1]})

    def findings(machine, node):
        with machine:
            return node.run("check", check=False).stdout

    def cross(way):
        for machine, node in ((plant, sender), (corporate, receiver)):
            report = findings(machine, node)
            assert "Failed: 0." in report and not re.search("WARNING +(route|neighbour)", report), report
        with corporate:
            receiver.start()
            receiver.wait_for_state()
            if not mirror.running:
                mirror.start()
        with plant:
            sender.start()
            h.primary.sql("INSERT INTO crossed VALUES (%s)", way)
            lsn = h.primary.lsn()
        with corporate:
            mirror.wait_for_lsn(lsn, timeout=180)
            assert mirror.value("SELECT count(*) FROM crossed WHERE way = %s", way) == 1
        sender.stop()
        receiver.stop()
        with plant:
            wait_for(lambda: not h.primary.value("SELECT active FROM pg_replication_slots"), "a free slot")

    with diode(plant, corporate):
        configure("Unicast")
        assert "ip neighbour replace 10.0.0.2 lladdr MAC dev eth1 nud permanent" in findings(plant, sender)
        plant.run(*blocks("Unicast"))
        plant.run("ip link set eth1 mtu 1400")
        assert "set link.max_payload_bytes = 1372" in findings(plant, sender)
        plant.run("ip link set eth1 mtu 1500")
        cross("unicast")

    with diode(plant, corporate):
        configure("Broadcast")
        cross("broadcast")

    with diode(plant, corporate):
        configure("Multicast")
        assert "ip route add 239.0.0.1 dev PORT" in findings(plant, sender)
        for machine in machines:
            machine.run(*blocks("Multicast"))
        cross("multicast")

        plant.run("ip address add 10.9.0.1/24 dev eth1; ip route replace 239.0.0.1 dev eth1 src 10.9.0.1")
        assert re.search("rp_filter .* on for all", findings(corporate, receiver))
        corporate.run(*blocks("Different subnets"))
        assert not re.search("rp_filter .* on for (all|.*eth1)", findings(corporate, receiver))
        cross("from another subnet")

        corporate.run("ip link set eth1 down")
        assert "has no carrier" in findings(plant, sender)
