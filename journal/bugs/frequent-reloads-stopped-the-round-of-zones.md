# Frequent reloads stopped the round of time zones

**Found by** a model-run trial of the sender. The fault was never released.

**It showed** as a `live` mirror that gave 13:00 for the plant's 14:00 in 1977, for as long as the plant was reloaded every 3 to 5 s. The sender could not see the plant's zone files, and the zone had changed only in distant years.

**Cause.** To make a reload cross sooner, a survey that followed one gave no zone its turn. With frequent reloads there was no other survey.

**Fix.** A turn that is due is taken in any survey but a sender's first.

**Test.** `test_frequent_reloads_do_not_stop_the_round`.
