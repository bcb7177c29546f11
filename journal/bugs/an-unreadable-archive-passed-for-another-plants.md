# An unreadable archive passed for another plant's

**Found by** a model-run test of the operator's tools. `export --wal-dir` said "holds no WAL segments of this plant" of files that it had no right to read.

**Cause.** The search for a first segment dropped read errors, since the archiver may be writing the newest file.

**Fix.** It still passes over such files. If it finds no segment of the plant, it fails with the error of the oldest that it could not read. It costs nothing.

**Test.** `test_export_names_an_archive_that_it_may_not_read`.
