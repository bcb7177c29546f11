# A scout proved one run without end

**Found by** simulator seed 9407686.

**How it showed.** A new database had all of the plant's WAL and stayed closed, "recording that this database is in use". It logged one proof about 700 times a second.

**Cause.** The plant had been restored and was idle, and a backfill of the history that it had left began exactly where its WAL ended. The scout proved that backfill by the run after it.
The branch rightly kept to the plant's latest run, which had nothing more, so the scout was sent out again and made the same proof. Its requests carry no statement, and a database opens only once a receiver has noted one.
The plant's next commit would have ended this, so a real mirror could meet it only while the sender gets no WAL.

**Fix.** The scout does not set out along a run that it has already proven beyond the tip.

**Test.** `AMirrorOpensThoughItHasProvenARunThatItDoesNotTake`.
