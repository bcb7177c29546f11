# A bad page was known only by an English message

**Found by** a model-run test of damage and repair. If a function caught the error, or `lc_messages` was German, the mirror stayed `live` and did not repair the page.

**Cause.** The mirror looked for the words "invalid page" in the errors that the server logged.

**Fix.** The shim checks the checksum of each page that is read, and posts the file and the page. The parser of messages is gone.
The read itself still succeeds, so a page that is bad on the plant too gives the plant's XX001, and causes no restart.

**Cost.** A second checksum for each page that is read into the buffers, by queries and by replay.

**Test.** `test_a_bad_page_is_repaired_though_only_a_handler_reads_it`.
