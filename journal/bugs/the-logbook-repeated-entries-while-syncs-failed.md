# The logbook repeated entries while syncs failed

**Found by** a model-run test of the operator's tools. One `pgdiode open` on a disk that failed its syncs left 43 `override` lines in ten seconds.

**Cause.** Each try appended all waiting entries, though the failed one had left them in the file.

**Fix.** A try writes over the one that failed. It begins with the same bytes, so no line that anybody has read changes. That also dirties again the pages that the kernel dropped, and mends a line that a full disk cut short. It costs nothing.

**Tests.** `test_the_logbook_has_a_command_once_though_its_sync_fails` and `LogbookTest.FailedTriesLeaveNeitherRepeatsNorTornLines`.
