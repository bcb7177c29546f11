"""A receiver hears its multicast group on whichever port has the route to it now."""

import pytest
from kits.links import Machine
from small_labs import FOR_PLANT
from steps import brief, serving, within
from verdict import promise

from lab import wait_for

GROUP = "239.0.0.1"
# A machine's ordinary port, which here leads nowhere.
OFFICE = """ip link add eth0 type veth peer name office; ip link set eth0 up; ip link set office up
ip address add 10.1.0.2/24 dev eth0; ip route add default dev eth0"""


def plug_in(plant, corporate):
    plant.run(f"ip link add eth1 type veth peer name eth1 netns {corporate.path}")
    for machine, address in ((plant, "10.0.0.1"), (corporate, "10.0.0.2")):
        machine.run(f"ip link set eth1 up; ip address add {address}/24 brd + dev eth1")
        machine.run(f"ip route add {GROUP} dev eth1")


@pytest.mark.parametrize("fault", ["start_while_down", "new_port", "route_lost"])
def test_the_log_flows_again_once_the_port_is_back(after_labs, new_lab, fault):
    """A port is new after its driver has been loaded again."""
    plant, corporate = Machine(after_labs), Machine(after_labs)
    corporate.run(OFFICE)
    plug_in(plant, corporate)
    config = {"sender": {"link.to": [f"{GROUP}:6181"]}, "receiver": {"link.listen": f"{GROUP}:6181"}}
    with plant:
        h = new_lab(FOR_PLANT, config=config).historian
    (receiver,), (mirror,) = h.receivers, h.mirrors
    with corporate:
        receiver.start()
        receiver.wait_for_state()
        mirror.start()
    with plant:
        h.sender.start()
    with corporate:
        wait_for(lambda: serving(mirror), "the mirror to be live", 120)

    corporate.run("ip link delete eth1" if fault == "new_port" else "ip link set eth1 down")
    with corporate:
        mirror.wait_for_state("stale")
        if fault == "start_while_down":
            receiver.stop()
            receiver.start()
            receiver.wait_for_state()
    if fault == "new_port":
        plug_in(plant, corporate)
    elif fault == "route_lost":
        corporate.run("ip link set eth1 up")
    else:
        corporate.run(f"ip link set eth1 up; ip route add {GROUP} dev eth1")
    with corporate:
        healed = within(20, lambda: serving(mirror))
        check = receiver.run("check", check=False)
        promise(healed, f"{brief(mirror)}. The receiver: {brief(receiver)}. `check` exits {check.returncode}")
