# An old setting shut a reader out of the past

**Found by** a model-run trial of the fixes.

**It showed** for a reader who once had `default_transaction_isolation = serializable`, or a preloaded library that only the plant has. A server of that time failed their queries or their login.

**Cause.** [An earlier fix](the-past-lost-settings-and-grants-to-todays.md) took all but a role's custom settings from the past.

**Fix.** `role`, and a list of settings that change no answer, are today's as well.

**Cost.** None. Such a setting of a whole database is still that of the past.

**Tests.** `tests/e2e/past/test_past_setting_that_shuts_a_reader_out.py`.
