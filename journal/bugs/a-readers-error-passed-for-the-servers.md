# A reader's error passed for the server's

**Found by** a model-run test of clients. An error that quoted 26 kB of a reader's text halted an audit mirror, and restarted its standby.

**Cause.** The log was cut at 2,000 bytes, and each piece read as a line. By reading, a line end in the user name of a failed login could do the same, and a parallel worker's lines looked like the server's.

**Fix.** No rule about text can tell them apart, so they no longer share a pipe. The preloaded library sends what a session or its worker logs to standard output, and only standard error is believed. The rest of a long line is dropped,
and the query of a crashed session is no part of the last complaint.

**Cost.** Lines of the two pipes may be relayed slightly out of order.

**Test.** `test_a_readers_error_does_not_pass_for_the_standbys`.
