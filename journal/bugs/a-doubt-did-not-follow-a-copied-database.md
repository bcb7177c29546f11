# A doubt does not follow a copied database

**Found by** a model-run review of the checks of copied databases. It is open, and no fix was built.

**How it shows.** Two mirrors withhold a forged page. The plant copies that database's files, or moves it to another tablespace. The harmed mirror then counts 999 rows for 1,000, until the proof compares the new path.

**Cause.** Replay may read a withheld page, and doubts are kept by path.

**A possible fix** carries disputes and withheld pages to the target directory before replay passes the copy's record.

**Test.** `test_doubted_page_in_a_copied_database.py`, which is expected to fail.
