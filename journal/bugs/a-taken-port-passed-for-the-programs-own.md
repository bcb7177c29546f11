# A port that another server had passed for the program's own

**Found by** a model-run trial of the fix that confirms each `site apply`. 0.5.0 had it too.

**It showed** as exit 0 from `site apply` or `reload`, while a mirror or the fleet page could not start.

**Cause.** A mirror knew its ports by number alone, so it did not try one on a new or wider address.
A fleet page or balancer counted as started once anybody listened on its port.

**Fix.** A mirror looks in the kernel's list of listeners for one that is not its own, since a bind would fail on its own socket too.
The site's service starts no fleet page or balancer while its port is taken, and counts that as a failed start.

**Cost.** None in speed. A move from or to a host name, on the same port, is still not tried.

**Test.** The two tests of taken ports in `tests/e2e/sites/test_apply_is_confirmed.py`.
