# A catalog's page in doubt closed both mirrors for good

**Found by** a model-run test of [withheld pages](a-page-in-doubt-was-served.md). No release had it. Two mirrors differed on a page of `pg_type`. Both withheld it, halted as `unanswerable`, and stayed so after the base copy that the warning advised.

**Cause.** A mirror compared its pages only while it was fit to seed a sibling, which a halted one is not.

**Fix.** A mirror whose files are checked, and that has halted only because nobody can be answered, goes on comparing. It still seeds nobody.

**Cost.** None. **Test.** `test_catalog_page_in_doubt.py`.
