# A sibling's copy was never held against the plant's

**Found by** reading [the manual's exceptions](../the-manuals-exceptions.md). A mirror that was built from its only sibling took over a wrong page, and served it though a receiver held the plant's signed copy.

**Cause.** The proof skips the copy that a database grew from, and an heir names its sibling's as that.

**Fix.** An inherited database is compared with that copy too. The heir and its source are one witness against the plant, so the heir withholds the page and warns.

**Cost.** One more reading of the copy and of the new database.

**What is left.** The heir serves before the comparison ends, and the source until the next copy. Pages that have changed since the copy, and all pages where no receiver holds one, have no word of the plant's to be held against.
To wait for the comparison would close the heir for a restartpoint and a whole reading, and would still leave those pages. It [now waits](an-heir-served-before-it-was-compared.md), but for no restartpoint.

**Test.** `test_unproven_pages.py`.
