# Going back let a removed person in again

**Found by** a model-run trial of the fix that confirms each `site apply`. No release had it.

**It showed** after a hub had refused an apply for a wrong SQL file, but had shut out the person whom that apply removed.
A later failed apply, or a restart after a refused one, admitted the person again.

**Cause.** The hub's refusal kept the older site file as the last good one. A start also cleared the trouble that tells of an older file.

**Fix.** A file from which the machine does not go back is its last good one. A start clears the trouble only if it runs the file that it finds.

**Cost.** If the site file itself is what the hub refuses, the hub may fail at its next start, as in 0.5.0.
An apply from which the machine goes back still undoes its own removals. Its error now says that none of the change is in force.

**Test.** `test_a_person_whom_a_refusing_hub_has_shut_out_stays_out` in `tests/e2e/sites/test_apply_is_confirmed.py`.
