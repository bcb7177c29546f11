# A multicast group was joined only once

**Found by** a model-run test of the link under faults.

**How it showed.** A receiver that started while the fibre's port was down, or whose port was made anew, heard nothing until it was restarted.

**Cause.** The kernel ties a membership to the interface that had the route at that moment. With the fibre's port down, that was the office network's.

**Fix.** Whenever nothing arrives, the receiver looks where the group's route leads, and joins there too.

**Cost.** Up to ten route lookups a second while a multicast link is silent.

**What failed.** The first fix moved the membership. A model-run trial showed that this silenced a port that went down and up, since that loses its route and would have kept its membership.

**Test.** `tests/e2e/shipping/test_multicast_port_comes_late.py`.
