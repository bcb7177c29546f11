# A widened index lost an older report's rows

**Found by** a model-run trial of a mirror's database. The plant deleted rows, built an index and widened its column, and an older report counted 40 for 100. Release 0.5.1 refused that query.

**Cause.** Since a new index fails only the queries that scan it, the entry named that index's OID. A change of type that needs no rewrite gives the same file to a new OID, and creates no file, so nothing was posted.

**Fix.** Each file that a commit has built gets an entry by its number, and a session asks which relation has that file now. That also covers an index that is moved to another tablespace in between.

**Cost.** Files count towards the 8,192 entries of one commit, beyond which every older transaction fails.

**Tests.** `test_what_a_new_index_lacks_stays_with_its_file`.
