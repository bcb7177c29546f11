# A reload passed a failing node

**Found by** a model-run trial of an earlier fix.

**How it showed.** `pgdiode reload` succeeded though a key file could not be read, or a historian was failing with a wrong file.

**Cause.** A reload passes over files that have not changed.

**Fix.** The command then asks every node to confirm, as a site's service does.

**Cost.** One failing historian fails each reload of its process, though the others' changes count.

**Test.** The last two in `tests/e2e/operating/test_reload.py`.
