# A receiver needed both of its ports to start

**Found by** a model-run test that removed the second fibre's interface and restarted the receiver. It exited, since it could not bind that address.

**Fix.** If one of two addresses can be bound, the other is bound with `IP_FREEBIND`. Its `trouble` names the dark fibre. A lone wrong address, or a port in use, still stops it.

**Left.** A multicast group with no route cannot be joined, so that still stops the start.

**Test.** `test_a_receiver_starts_though_the_port_of_its_second_fibre_has_failed`.
