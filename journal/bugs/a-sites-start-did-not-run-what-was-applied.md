# A site's start did not run what was applied

**Found by** a model-run test of the operator's tools.

**It showed** in two ways. A restart took up a file that another machine had refused, and then no machine ran the mirror. And when an address came
late at boot, the service dropped an applied file for good, so a removed person read again.

**Cause.** A start tried the file that the operator edits, once, and told only its log of a failure.

**Fix.** A file that is applied to a stopped service becomes its last good one. A refused file is remembered, and a start passes it over.
Any other file still counts, since Ansible may have copied it. If its trial fails, the nodes show a trouble, and it is tried again every 2 s.

A first version kept no last good file until all programs had confirmed. A service that was stopped in its very first start then had none to fall back on.

**Cost.** Two small files in the service's directory.

**Test.** `tests/e2e/sites/test_apply_is_confirmed.py`.
