# Some files of time zones were not compared

**Found by** a model-run test of clients, and by reading the manual's exceptions. With another `timezonesets/Default`, or without `EST5EDT`, a `live`
mirror was an hour out. A zone that differed only before 1970 passed, and `pg_timezone_names` left out those that differed.

**Cause.** Nothing read `timezonesets`. PostgreSQL takes the name of a zone that it cannot open for a POSIX rule, and skips it in a listing, so withholding a file gave no error.

**Fix.**
- The sender asks what each abbreviation means at 92 instants, and the mirror writes each set anew. SQL does not show which zone an abbreviation follows, so such a line is kept if it gives the same offsets, and is otherwise an error.
- The library raises the error itself when a withheld zone is opened. It adds to the directory's listing the zones that only the plant has and that could pass for a rule.
- `pg_timezone_names` is an error unless every zone of the plant's is served. `localtime` differs between most machines, so it now crosses.
- Digests cover 1840 to 2100. A made file goes on by the footer that fits its rules: it used to take this machine's, which for `localtime` was another zone's.

**Cost.** 2,700 bytes of inventory, and up to 3,500 for `localtime`. A round of all zones takes the plant 1.3 s for 0.67. One grid of 24 days over all those years took 3.0 s, so the outer years are coarser.
Tools that list zones fail while the two releases of `tzdata` differ.

An update of the plant's zones [crossed late](an-update-of-zones-crossed-late.md).

**Tests.** `test_zone_files.py`, `abbreviations_test.cc`.
