# Resumed copies and patches prove no pages (open)

**Found by** model reasoning when copies were made to resume (K10). `test_needless_alarms.py` shows it for a resumed copy.

**How it shows.** A lone mirror has a wrong page with the right checksum and LSN. The plant sends a whole copy, and its sender is killed part of the way. The copy is completed, and the mirror goes on giving wrong rows.

**Cause.** `Prover::NewestCopy` takes only a copy that stands alone in one run, and `CopyComparison` reads one run.

**Not fixed.** Each pass of a resumed copy could be compared as a reading of its own, with its own start and end. The first pass never has an end, which both the proof of a shared history and the rule for torn pages need. It was not built.
A patch cannot prove the pages that it leaves out. A copy that passes uninterrupted does the proof.
