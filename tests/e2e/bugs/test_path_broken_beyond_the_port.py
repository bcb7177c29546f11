"""A spare does not take over from a sender whose path is broken with the carrier up."""

import time

from recorder import Recorder
from small_labs import FOR_RECORDER, bring_up
from steps import state
from story import NO_CHANCE_BURSTS
from verdict import open_bug, promise

from lab import Options, Proxy


@open_bug("nothing on the plant's side sees a break beyond the port")
def test_the_spare_takes_over_when_the_working_senders_own_path_dies(new_lab, cleanup):
    """A second proxy stands for that sender's own cable, and is cut where no machine on the plant can see."""
    lab = new_lab(FOR_RECORDER, senders=2)
    h = lab.historian
    address = f"127.0.0.1:{h.primary.port + 40}"
    cable = Proxy(lab.site, "h1-cable", h.primary.port, address, [h.proxy.listen])
    cable.create(Options(diode_args=["--loss-percent=0", *NO_CHANCE_BURSTS]), seed=1)
    cable.start()
    cleanup.callback(cable.kill)
    cable.stats()
    h.sender.configure({"link.to": [address]})
    bring_up(lab)
    with Recorder(h) as recorder:
        cable.cut()
        time.sleep(20)
    states = [state(node) for node in (*h.senders, *h.mirrors)]
    oldest = recorder.oldest()
    promise(oldest < 10, f"the data grew {oldest:.1f} s old; the senders and the mirror say {states}")
