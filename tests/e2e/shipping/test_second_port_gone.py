"""With two fibres, either does alone, across a restart too."""

from isolation import run
from small_labs import FOR_PLANT, bring_up
from steps import brief, follows
from verdict import promise


def test_a_receiver_starts_though_the_port_of_its_second_fibre_has_failed(own_network, new_lab):
    """A dead network card takes its address with it."""
    run("sh", "-ec", "ip link add eth2 type veth peer name far2; ip address add 10.9.2.2/24 dev eth2")
    lab = new_lab(FOR_PLANT, config={"receiver": {"link2.listen": "10.9.2.2:6180"}})
    h = lab.historian
    bring_up(lab)
    (receiver,) = h.receivers
    run("ip", "link", "delete", "eth2")
    assert follows(h), "the first fibre did not do alone"
    receiver.kill()
    receiver.start()
    took = follows(h, 15)
    promise(took, f"followed after {took} s: {brief(h.mirrors[0])}\n{receiver.log_tail(2)}")
