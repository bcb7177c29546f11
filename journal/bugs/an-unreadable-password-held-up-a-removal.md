# An unreadable password held up a removal

**Found by** a model-run trial of an earlier fix.

**How it showed.** While a hub could not read its LDAP password or its TLS key, a reload shut nobody out. Under a site file, an unreadable SQL file did the same.

**Cause.** The hub read those files with its configuration, and the site's trial refused a hub that could not start.

**Fix.** After any failed reload, the hub reads its settings alone, and takes access away by them. The trial passes a fault that the file in force has too, if the hub need not restart. The command still fails.

**Cost.** None.

**Test.** `test_a_file_that_the_hub_cannot_read_holds_up_no_removal` in `tests/e2e/sites/test_apply_is_confirmed.py`.
