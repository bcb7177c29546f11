# Any change released a page in doubt

**Found by** a model-run reading of the manual's exceptions. With `full_page_writes` off and its witness down, a mirror withheld a page until the plant deleted a row there. Then it counted 998 rows for 999.

**Cause.** Witnesses speak of a page at one LSN. Once that moved, nothing stood against the page, as if every change brought an image.

**Fix.** A changed page stays in doubt unless a redo point lies between the two readings, and the manifest has seen no first change without an image since.
The doubt ends when the witnesses have spoken of the new page. It only withholds, and never has a mirror yield. No format changes.

**Not chosen.** Keeping the old reading in the dispute, as for a vacuum: a sibling's later page could be compared with it, and outvote a sound mirror.
Keeping every changed page in doubt: two mirrors seldom have a busy page on disk at the same LSN, so it would stay withheld on a plant that has mended it.

**Cost.** With `full_page_writes` off, a busy page in doubt stays withheld until it rests or the mirror is reseeded. With it on, one that changes before a start's first restartpoint stays so until it is compared, or changes after the next.

**Tests.** `test_doubted_page_that_changes.py` and `DisputesTest`.
