# A paused mirror stops an import for all

**Found by** a model-run test of [the fix for imports](an-import-moves-the-gap.md). One of two mirrors was stopped for 4 s. `import` exited 1, and the `--from` that it named ended neither halt. Importing the whole file again did.

**Cause,** by reading: `imports.cc` still counts a reader whose next WAL has been evicted.

**Test.** `test_import_beside_a_paused_mirror.py`, which is expected to fail.

Open. No fix has been tried.
