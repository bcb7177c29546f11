# A tablespace with a long path allowed no copy

**Found by** reading PostgreSQL's source. Every base copy failed while a tablespace's path had over 99 bytes.

**Cause.** The server puts each tablespace's link in a tar archive, whose header holds no more. pgdiode has no use for those links.

**Fix.** It then asks for `TABLESPACE_MAP`, and drops that file. It does not always ask, since the server then skips all of `pg_tblspc`. So a plant that also has an in-place tablespace, which is a developer's option, still gets no copy.

**Test.** `test_copies_that_never_end.py`.
