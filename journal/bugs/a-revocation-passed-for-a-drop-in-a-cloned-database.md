# A revocation passed for a drop in a cloned database

**Found by** a model-run test of recent fixes to rights.

**It showed** behind an audit, in a database closed to the sender. A reader kept a table that had been revoked, if a copy of that database had dropped the same table.

**Cause.** The lookout remembered dropped tables by OID alone, and a database that is made from a template has the template's OIDs.

**Fix.** They are remembered by database too. It costs nothing.

**Test.** `test_drop_in_a_cloned_database.py`.
