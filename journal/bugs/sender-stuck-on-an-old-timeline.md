# The sender was stuck on an old timeline

**Found by** a model-run test of failovers and restores.

**How it showed.** After two failovers in one WAL segment, the sender declared a gap and then shipped nothing for days. After a second
point-in-time restore, to an earlier point, it signed the undone transactions, called that a fork, and never shipped again.

**Cause.** It asked for the timeline that holds a segment's first byte, and streamed for as long as the server sent. A server reads a
timeline's last segment from the next timeline's file, which a later promotion renames. And it goes by the history file as written, in
which a timeline can end before it begins.

**Fix.** Each segment is asked for on the newest timeline that begins in or before it, and every byte's timeline comes from the
corrected history. The code that followed the server's word is gone. WAL that only leads up to what is shipped is done without if it is
damaged, as it was if it had been removed. A slot that lies beyond the end of the WAL counts as lost. None of this costs anything.

**Tests.** `tests/e2e/histories/test_plant_timelines.py`, and `ManyFailoversInOneSegmentAreNoBreak` in `sender_test.cc`.
The simulator had missed it because its plant kept every timeline's file. It now keeps only the newest.
