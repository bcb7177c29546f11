# A halted mirror compared no pages

**Found by** a model-run reading of the proof, and then shown on three mirrors at a gap. One served 999 rows for 1,000, though both siblings had the right page.

**Cause.** A database was lent for comparison only if it was fit to seed a sibling, which a halted one is not. It still answers, for as long as the halt lasts.

**Fix.** Any database that is open and checked is compared. A halted one that is outvoted withholds the page and builds no other, since that would skip the gap or the fork unasked.
A halted sibling cannot speak of later pages, so a pass asks the next one too if the first is behind.

**Cost.** A halted mirror reads its files for the proof, as a live one does. Its warning says that nothing shows which is right even when it is outvoted.

**Test.** `test_unproven_pages.py`.
