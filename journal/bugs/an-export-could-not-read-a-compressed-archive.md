# An export could not read a compressed archive

**Found by** reading the manual, which advises both a compressed archive and `export --wal-dir` on it.

**It showed** as "holds no WAL segments", or a segment that was "cut short".

**Cause.** It read only plain files under PostgreSQL's names.

**Fix.** Segments and history files go through libarchive's filters, with or without the usual suffix.

**Test.** `test_an_export_reads_a_compressed_archive`.
