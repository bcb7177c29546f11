# Some files of time zones are not compared

**Open.** **Found by** a model-run test of clients. With another `timezonesets/Default`, or without `EST5EDT`, a `live` mirror was an hour out.

**Cause.** Nothing reads `timezonesets`. PostgreSQL takes the name of a zone that it cannot open for a POSIX rule, so withholding the file gives no error.

**Not tried.** Comparing `pg_timezone_abbrevs`, and writing the plant's rules even where this machine has no such file.

**Test.** `test_zone_files.py`, which is expected to fail.
