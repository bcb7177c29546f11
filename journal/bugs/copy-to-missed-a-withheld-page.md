# `COPY TO` missed a page that was withheld while it ran

**Found by** a model-run reading of the standby's hooks, and then shown on two mirrors. A slow client got 999 rows for 1,000 and no error, after the mirror had begun to refuse that page to others.

**Cause.** A query is checked before and after it runs. `COPY` of a table does not use the executor, so it was checked only before.

**Fix.** It is checked as it ends too.

**Cost.** A few loads for each `COPY`.

**Test.** `test_unproven_pages.py`.
