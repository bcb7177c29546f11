# Four errors that a handler was wrongly given or denied

**Found by** a model-run trial of the rule that no function may hide a mirror's refusal.

**How it showed.** Two were new. A mirror ended a session whose handler caught a write after `BEGIN READ ONLY`, and a hub did so for the plant's own 55000 and 0A000. Two were older. A handler hid a mirror's smaller stack, and on a hub a file that the mirror could not open.

**Cause.** A standby is always read-only, so the mirror could not see that the reader had asked for it. The hub guessed from the SQLSTATE whose error it was. 54001 was not counted as a limit of the machine.

**Fix.** The mirror notes `READ ONLY`, and counts 54001 as a refusal. It tells a hub its own verdict, by sending HV000 in place of a class that the plant uses too.

**Cost.** A handler cannot catch a stack overflow on a mirror, though the plant may have had it too. Through a hub, what no standby can do fails with HV000. A mirror of 0.5.0 gives no verdict.

**What failed.** A second trial found that the note of `READ ONLY` outlasted its savepoint and missed `AND CHAIN`, and that HV000 kept the hub from asking a sibling for an unreadable file. That error is now 58030. The test of the stack failed now and then, because libpq lost a last message with 2,000 lines of context. That context is now cut.

**Test.** `test_read_only_in_a_handler.py`, `test_sibling_of_an_unreadable_file.py`, `tests/e2e/hub/test_errors_in_a_handler.py` and `test_refusals_in_a_handler.py`.
