# One slow answer became a delay

**Found by** a model-run test of clients' records.

**It showed** when a receiver took 0.9 s over a mirror's first question. The mirror counted that as the link's delay for hours.

**Cause.** The delay gauge was given the uptime from before the question and the wall clock from after the answer. So the next quick answer looked as if our clock had been set back.

**Fix.** The gauge gets both clocks as of the answer. A beacon's age still counts from before the question. It costs nothing.

**Tests.** `AgeTest.ASlowFirstAnswerLeavesNoDelayBehind`, `test_one_slow_answer_of_a_receiver_is_not_taken_for_the_links_delay`.
