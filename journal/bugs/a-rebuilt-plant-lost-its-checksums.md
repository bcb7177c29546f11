# A rebuilt plant lost its checksums

**Found by** a model-run test of restores.

**It showed** after `pg_checksums --enable` on the plant. The rebuilt plant had none, and nothing said so.

**Cause.** `pg_checksums` writes no WAL, and the rebuild took the base copy's `pg_control`. We first thought that the inventory knew better, but the sender left that column out.

**Fix.** The inventory has it, and the rebuild runs `pg_checksums` if the result differs.
That alone failed the first case, whose plant is lost a second after its restart, before the new inventory has crossed. Senders up to 0.5.0 never say. So a result without checksums also comes with a warning.

**Cost.** One more key in the inventory, which older nodes ignore. Enabling checksums rewrites the database once.

**Tests.** `tests/e2e/past/test_settings_of_written_restores.py`.
