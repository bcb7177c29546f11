# linktest excused damaged packets

**Found by** a model-run reading of the code against the kernel's source. It was a known issue of 0.5.0.

**How it showed.** On a link that flipped a bit in every tenth packet, `linktest` advised a budget far below the loss.

**Cause.** The kernel counts a wrong UDP checksum as a drop at the socket, and drops at the socket were not held against the link.

**Fix.** A drop is the socket's only if its buffer was over a quarter full at some time since the packet before it arrived.

**Cost.** One more system call for each probe. Receivers are unchanged, so their count of socket drops still includes damaged packets.

**Test.** `tests/e2e/shipping/test_linktest_and_damaged_packets.py`.
