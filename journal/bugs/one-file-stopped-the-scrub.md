# One file stopped the scrub

**Found by** a model-run test of mirrors' answers and damage.

**How it showed.** After `chmod 0` of one table's file, rot in a later file was never found. The mirror did warn that its files were not being checked.

**Cause.** The scrub returned at the error, and tried the same file again for ever.

**Fix.** A file that the mirror's user may not read is set aside and named in a warning, and the checks go on. The mirror seeds no sibling meanwhile. Once the file can be read, the warning ends and a quick pass begins.

**Cost.** One `eaccess` for each slice that is checked.

**What failed.** The first idea was to call such a file damaged. That would close a mirror and build a new database, where one `chown` is the cure.

**Test.** `tests/e2e/pages/test_upkeep_goes_on.py`.
