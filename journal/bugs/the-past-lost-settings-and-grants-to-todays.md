# The past lost settings and grants to today's rights

**Found by** a model-run test of clients and connectors.

**How it showed.** A plant moved a reader's time zone from the role to the database. A day's total was 2,364 before and after, and 2,580 on a server of the past. After a new auditor was granted a table, a dump of the past lacked that table's `INSERT` grant.

**Cause.** Writing today's rights replaced more than rights: all of a role's settings, and a table's whole list of grants, of which only those to read were known.

**Fix.** Only custom settings, which a policy may go by, are taken from today. A role that is new since then gets all of its own. Grants that let nobody read are kept as they were.

**Cost.** The past's own grants are read in full whenever rights are written.

**Left.** Roles are matched by name, since an OID can be used again after a fork. So a table that was renamed or made again is not listed for the members of a group that was renamed. A dropped one is: its grants also go to today's role of the same OID, and it stays closed to that role.

**Test.** `tests/e2e/past/test_past_mixed_with_today.py`.
