# An older pg_control under a running standby passed the scrub

**Found by** a model-run test of the mirror's files. The file was put back to an earlier restartpoint, and two scrubs said nothing. No answer was wrong, but a crash would then have cost a rebuild.

**Cause.** Only a start held the file's restartpoint against the last one seen.

**Fix.** Each review does so too, and has the standby restarted. The server has the right content in memory and writes it as it stops. If that write is lost as well, the start finds the damage.

**Cost.** That restart ends the mirror's sessions. Mirrors take turns.

**Test.** `test_older_control_file.py`, which also requires that nothing is rebuilt.
