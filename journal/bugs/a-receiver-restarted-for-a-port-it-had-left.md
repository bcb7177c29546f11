# A receiver restarted for a port that it had left

**Found by** a model-run trial of an earlier fix.

**How it showed.** `site apply` gave a receiver's former port to the fleet page, and restarted the receiver.

**Cause.** The service remembered every port that a process had ever been given.

**Fix.** It forgets one that the program no longer wants and on which nothing listens. A mirror's is kept until it restarts, since it may listen there again while it waits for its turn.

**Cost.** None.

**Test.** `tests/e2e/sites/test_port_that_was_given_up.py`.
