# Commit times failed after the plant switched them off and on

**Found by** a model-run test of the mirror's files. If a mirror restarted while `track_commit_timestamp` was off, `pg_xact_commit_timestamp` of an older row failed once it was on again. The plant answers NULL.
The fault is PostgreSQL's: the same steps had a stock standby of version 15 give the old time, which no mirror was seen to do. No check of the mirror's raised an alarm.

**Cause.** A start takes the range of known times from its checkpoint, which is from before the switch. `pg_control` already says that none are kept, so replay passes over the record that would clear the range.

**Fix.** When replay meets a record that switches times on after one that had them off, the library moves the range's start to the next transaction. In any other run of events PostgreSQL has just put it there.

**Not chosen.** Setting the switch on in `pg_control` before the start: replay would then write times to pages that are gone.

**Cost.** A comparison for each record about checkpoints and settings.

**Test.** `test_commit_times_off_and_on.py`.
