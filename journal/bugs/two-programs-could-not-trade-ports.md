# Two programs of a site could not trade ports

**Found by** a model-run trial of the fix that confirms each `site apply`. No release had it.

**It showed** as an apply that passed its trial, and then failed with "cannot listen".

**Cause.** Each program tried its new port at its reload, while the other still had it.

**Fix.** The site's service first stops each program whose port goes to another.
A receiver's trial also took its own channel for another's, so its ports are now tried by starting it.

**Cost.** Such a mirror restarts out of turn, and such a receiver restarts with all the receivers of its machine.
A receiver whose new status port is taken restarts once with its old settings.

**Test.** `test_two_programs_trade_ports` in `tests/e2e/sites/test_apply_is_confirmed.py`.
