# An apply failed for a sound SQL file

**Found by** a model-run trial of the fixes.

**How it showed.** An apply restarted the hub while a mirror was down, and failed for a view that had not changed.

**Cause.** The files were judged before that mirror had told the new hub of its tables.

**Fix.** A hub now keeps a historian's tables across a restart, so the file runs.

**Cost.** None of its own.

**What failed.** The first fix excused any file that had once run, while a historian was unheard. A model-run test of site files then removed a person whom a file names. The view vanished, and the apply succeeded. That excuse is gone.

**Test.** `tests/e2e/sites/test_sound_sql_file_at_a_restart.py`.
