# Three mirrors did not mend a vacuumed page if one was built from another

**Found by** a model-run test of the proof. The table was made after that build, yet the two sound mirrors counted as one witness, and the third served wrong rows.

**Cause.** A vacuum moves a page's LSN without writing the page, so every all-visible page of an heir was taken for inherited.

**Fix.** A database from a sibling records the size of each file that came. A page beyond that is from the WAL, and the heir says so in a spare flag of its answer, which 0.3.0 ignores.

**Cost.** One small file, which is read with each piece that has a page vacuumed since the build.

**Left.** A page that did come in the copy, and was then changed and vacuumed, still ties. It is [withheld](a-page-in-doubt-was-served.md) until a base copy decides. To tell it would take a stored bit for each page.

**Tests.** `test_kindred_witnesses.py` and `VerdictTest`. The first now forges the page, since the check of each read no longer lets replay launder a lost write.
