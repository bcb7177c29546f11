# The balancer kept a frozen mirror

**Found by** an hour's soak, seed 12000, among 1,500 faults.

**It showed** as two sessions on the ordinary port that were 7.3 s behind another mirror. One mirror's process was frozen while its PostgreSQL went on answering. The fibre came back for half a second, so the others moved on and were stale again.

**Cause.** The check of which mirrors are freshest had the default timeout of 5 s. The frozen one stayed among them for that long.

**Fix.** That check times out after 1.5 s.

**Cost.** While no mirror is live, one whose status takes over 1.5 s gets no new sessions.

**Test.** `test_the_ordinary_port_soon_leaves_a_mirror_that_cannot_say_how_fresh_it_is`.

**The judge was wrong too.** In the same soak it called a status false that said `live` 36 ms before the mirror was killed, since no recorded reader had got in by then. The mirror's log shows that another client had.
A status is no longer judged by that rule if the mirror's own fault begins within the 3 s that a reader is given.
