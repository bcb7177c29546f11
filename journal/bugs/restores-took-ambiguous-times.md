# Restores took ambiguous times

**Found by** a model-run test of what the code assumes of other software.

**It showed** on a plant in Manila, which prints `PST` for +08. A time from its log restored a moment 16 hours later.

**Cause.** The table of abbreviations had `PST` and `CDT`, which each have two meanings. Also, `2025-01-05-14:03` was read as a date with an offset, and `MET` as a zone with summer time.

**Fix.** Both abbreviations are refused, an offset needs a time of day, and `MET` means what it does in PostgreSQL.

**Cost.** People in North America must give an offset or a zone's name for those two.

**Tests.** `tests/e2e/past/test_times_with_two_meanings.py`, and `target_test.cc`, which compares the table with tzdata.
