# A byte-order mark made a logbook "changed"

**Found by** a model-run test of the operator's tools. `logbook` exited 1 for a copy that an editor had saved with the mark.

**Cause.** The mark counted in the first line's hash.

**Fix.** It counts in no hash. At first only the reader dropped it, and the fuzzer `audit_logbook` found that the writer then chained the second entry to another hash.

**Cost.** None.

**Test.** `test_a_logbook_that_was_saved_with_a_byte_order_mark_is_not_called_changed`, `LogbookTest.AnEntryContinuesAFirstOneThatWasSavedWithAByteOrderMark`.
