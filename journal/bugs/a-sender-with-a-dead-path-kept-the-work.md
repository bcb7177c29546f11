# A sender with a dead path kept the work

**Found by** reading the code, and shown by a model-run test that cut the working sender's own cable.

**Cause.** Only the primary's side counted towards being ready. And Linux drops packets for a port with no carrier without an error.

**Fix.** Five times a second each sender asks the kernel for its ports' routes and carriers, which needs no packet, so a spare knows too.
It also notes when every port refuses or holds back its packets. With no way out it says so, and is unfit.

**What is left** is a break beyond the port, with the carrier up. Nothing comes back through a diode, so no machine on the plant can tell that from a sound path.
The spare could cover it only by sending everything too, which halves the link, or by swapping every few seconds, which costs a second of lag each time and never lets a base copy end.

**Tests.** `test_a_sender_that_can_see_that_its_port_is_dead_gives_way`. `test_the_spare_takes_over_when_the_working_senders_own_path_dies` shows what is left.

Open.
