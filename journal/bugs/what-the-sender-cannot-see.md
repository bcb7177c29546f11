# What the sender cannot see

**Found by** a reading of the manual's limits, and a model-run test of a mirror's answers.

**How it showed.** A mirror kept an edited abbreviation's old meaning for 100 s. It also lacked a custom setting whose line had been deleted, and a stop word that the plant had added.

**Cause.** The sender could not see the plant's files, and asked for abbreviations only once in a round.

**Fix.** Each pass now asks what the abbreviations mean at three instants around today, so an edit crosses in 5 s. The other cases are open.

**Cost.** One more small query for each set of abbreviations every 5 s, where the sender cannot watch the files.

**What failed.**

*A custom setting whose line was deleted, or that is on an unseen command line.* The sender would need its name, and PostgreSQL gives that to no client:
- `pg_settings` and `SHOW ALL` skip it, since it has `GUC_NO_SHOW_ALL`. `EXPLAIN (SETTINGS)` lists only settings with `GUC_EXPLAIN`.
- `pg_file_settings` reports a deleted line only if the setting needs a restart.

So two plants that differ in such a setting answer alike, unless the sender guesses the name. It already tries those in stored SQL.
A mirror could fail each `current_setting(name, true)` that finds nothing. That is how programs ask for an optional setting, so sound plants would lose it.

*Unseen dictionaries.* `ts_lexize` tells of one word at a time, and nothing lists a dictionary. So no sample would find an added word. The right to read the file would open all of the server's files to the sender.
Failing would end all text search, even with PostgreSQL's own files, wherever the sender has a machine of its own.

*A sender of 0.4.0* sends the same inventory before and after an edit of abbreviations, and the WAL has no trace of it. So no corporate node can know. No test runs that sender.

*Delays.* PostgreSQL tells no client that a file has changed, so some interval must remain. The 3 s after a new extension or collation could be closed, since the WAL shows those. That has not been tried.

**Test.** `tests/e2e/settings/test_zones_in_a_container.py`, and for the open cases `tests/e2e/bugs/test_settings_that_the_sender_misses.py`.
