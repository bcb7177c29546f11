# Rot in a template was copied, and then trusted

**Found by** reading, and reproduced in both of two tries: 59,774 rows for 60,000. The plant copied a template and then changed a page of it, which had rotted on a stopped mirror.

**Cause.** A start that finds no file changed traces no WAL, so it knew of no copy to check. The page map was published later, without the page that replay would write.
Replay could also reach the copy before any page map was published. Two tries did not win that race.

**Fix.** Unverified copies are looked for again when the page map is published, and a file-copy record waits until then. It cannot wait within a base copy's WAL,
or while lost WAL is fetched again, since the page map then waits for replay.

**Test.** `test_a_start_that_finds_no_file_changed_serves_no_copy_of_a_rotten_page`.

**Those two cases** were fixed later. The first was reproduced, with the same 59,774 rows. It needs a start that finds no file changed, which the first try lacked.
If such a start meets a file-copy record before its page map is published, it now stays closed, and a further start checks the new database. The cost is that restart.
The second case takes the same path, but has no test. See `RestartWithinACopyTest`.
