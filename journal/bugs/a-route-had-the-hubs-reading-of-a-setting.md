# A route had the hub's reading of a setting

**Found by** model-run trials of rights, and of what the code assumes of PostgreSQL.

**How it showed.** A person's `DateStyle = "ISO"` reached the mirror with the hub's order of day and month, and a count was 62 for 92. A text search configuration did not reach it at all.
A `transaction_timeout` ended the login to a past moment, and `quote_all_identifiers` made the hub end every route.

**Cause.** The hub's process applied the person's settings in its empty database, and passed on what it had made of them. The supervisor compared names that each side had quoted under its own settings.

**Fix.** The settings are kept as one text that the hub's process never applies, and go to the mirror as they were written. Both sides write the names as JSON strings, which no setting changes.

**Cost.** A route's login now fails if the mirror rejects one of the person's settings. It used to go on without it.

**Test.** `test_a_persons_settings_reach_a_route_as_written_and_never_apply_to_the_hubs_process`.
